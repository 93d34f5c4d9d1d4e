package handover

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestACommandWithATerminalIsWorkAndALoginIsNot(t *testing.T) {
	assert.True(t, isPromptingShell([]string{"-bash"}))
	for _, c := range []struct {
		args   []string
		isWork bool
	}{
		{[]string{"/bin/bash", "-s"}, false}, // as `srun --pty` starts it
		{[]string{"bash", "-c", "echo; read _"}, true},
		{[]string{"./worker"}, true},
	} {
		shell := &exec.Cmd{Path: "/bin/sh", Args: c.args, Env: []string{}}
		input, err := shell.StdinPipe()
		require.NoError(t, err)
		output, err := shell.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, shell.Start())
		if len(c.args) < 3 {
			_, err = input.Write([]byte("echo\n"))
			require.NoError(t, err)
		}
		_, err = output.Read(make([]byte, 1))
		require.NoError(t, err)
		p, runs := statusOf(shell.Process.Pid)
		require.True(t, runs)
		p.leadsTerminal = true
		assert.Equal(t, c.isWork, census{}.isNewWork(p), "%q", c.args)
		_, _ = shell.Process.Kill(), shell.Wait()
	}
}
