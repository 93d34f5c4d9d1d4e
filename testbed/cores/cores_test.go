package cores

import (
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestABorrowerWaitsUntilEnoughCoresAreFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := poolOf([]int{2, 3, 5, 7})
		first, second := p.Borrow(1), p.Borrow(2)
		assert.Equal(t, []int{2}, first.cores)
		assert.Equal(t, []int{3, 5}, second.cores)

		third := make(chan Loan, 1)
		go func() { third <- p.Borrow(2) }()
		synctest.Wait()
		assert.Empty(t, third)
		first.Return()
		assert.ElementsMatch(t, []int{2, 7}, (<-third).cores)
	})
}

func TestASmallMachineLendsAllThatItHas(t *testing.T) {
	assert.Equal(t, []int{0, 1}, poolOf([]int{0, 1}).Borrow(8).cores)
}

func TestAPinnedProgramHasOnlyTheLoansCores(t *testing.T) {
	p, err := NewPool()
	require.NoError(t, err)
	argv := p.Borrow(2).Pin("env", "--ignore-environment", "nproc")
	out, err := exec.Command(argv[0], argv[1:]...).Output()
	require.NoError(t, err)
	assert.Equal(t, strconv.Itoa(min(2, runtime.NumCPU())), strings.TrimSpace(string(out)))
}
