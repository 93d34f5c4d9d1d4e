package cores

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"
)

func TestLookupsGetUpToAQuarterOfTheJobsOwnCores(t *testing.T) {
	defer func(was unix.CPUSet) { ownCores = was }(ownCores)
	for count, want := range map[int][2]int{1: {1, 1}, 2: {1, 1}, 4: {1, 3}, 8: {2, 6}, 32: {4, 28}} {
		ownCores.Zero()
		for i := range count {
			ownCores.Set(5 + 3*i)
		}
		lookers, fillers := Divide(count)
		var picked unix.CPUSet
		for _, core := range lookers {
			picked.Set(core)
		}
		assert.Equal(t, want, [2]int{picked.Count(), fillers}, "%d cores", count)
		assert.True(t, areOwn(&picked))
	}
}
