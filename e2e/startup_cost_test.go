package e2e

import (
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Every process of every node, and every wrapped rank, runs all packages' initialisers.
func TestTheProgramAllocatesLittleBeforeItBegins(t *testing.T) {
	t.Parallel()
	trace := startProgram(t, "env", "GODEBUG=inittrace=1", treecachePath, "--version").wait(t).stderr
	total := 0
	for _, match := range regexp.MustCompile(`(?m)^init .* (\d+) bytes`).FindAllStringSubmatch(trace, -1) {
		bytes, err := strconv.Atoi(match[1])
		require.NoError(t, err)
		total += bytes
	}
	assert.Positive(t, total)
	assert.Less(t, total, 2<<20, trace)
}
