// Package shelltest gives tests a process to look at in /proc.
package shelltest

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// Start returns the ID of a shell that has begun to run, and waits until the test ends. It has only
// those variables, and those words at the end of its command line.
func Start(t *testing.T, environ []string, words ...string) (pid int) {
	shell := &exec.Cmd{Path: "/bin/sh", Args: append([]string{"sh", "-c", "echo; read _"}, words...), Env: append([]string{}, environ...)}
	input, err := shell.StdinPipe()
	require.NoError(t, err)
	output, err := shell.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, shell.Start())
	t.Cleanup(func() { _, _ = input.Close(), shell.Wait() })
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)
	return shell.Process.Pid
}
