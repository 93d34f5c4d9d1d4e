package handover

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/shelltest"
)

// started returns the status of a process that has those words at the end of its command line.
func started(t *testing.T, words string) status {
	p, runs := statusOf(shelltest.Start(t, nil, strings.Fields(words)...))
	require.True(t, runs)
	p.name, _, _ = strings.Cut(words, " ")
	return p
}

func TestAScriptsSSHCountsForACommandThatItGivesATerminal(t *testing.T) {
	c := census{processes: map[int]status{os.Getpid(): {}}}
	for line, isWork := range map[string]bool{
		"ssh -tt n2 worker":                 true,
		"ssh -qt -t n2":                     true,
		"ssh -t n2":                         false,
		"ssh -oBatchMode=true archive sync": false,
		"strace -tt monitor":                false,
	} {
		assert.Equal(t, isWork, c.isNewWork(started(t, line)), line)
	}
}

func TestWhoeverWatchesFromATerminalIsNoWork(t *testing.T) {
	top := started(t, "top")
	top.isLogin = true
	assert.False(t, census{}.isNewWork(top))
}
