package handover

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// started returns the status of a process that has those words at the end of its command line.
func started(t *testing.T, words string) status {
	shell := &exec.Cmd{Path: "/bin/sh", Args: append([]string{"sh", "-c", "echo; read _"}, strings.Fields(words)...), Env: []string{}}
	input, err := shell.StdinPipe()
	require.NoError(t, err)
	output, err := shell.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, shell.Start())
	t.Cleanup(func() { _, _ = input.Close(), shell.Wait() })
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)
	p, runs := statusOf(shell.Process.Pid)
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
