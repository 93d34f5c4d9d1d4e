package rpc

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTheCachesOwnProcessesAreKnownInAnySession(t *testing.T) {
	child := exec.CommandContext(t.Context(), "sleep", "100")
	child.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	require.NoError(t, child.Start())
	t.Cleanup(func() { _ = child.Wait() }) // it is killed
	assert.True(t, Job{}.IsCache(child.Process.Pid))
	assert.False(t, Job{}.IsCache(os.Getppid()))
}
