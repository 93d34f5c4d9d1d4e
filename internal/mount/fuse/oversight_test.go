package fuse

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// overseenGuard returns a guard whose news of use never arrives, as if the mount process had stalled.
func overseenGuard(t *testing.T) (g *guard, hasUsers func() bool) {
	users, err := NewUsers()
	require.NoError(t, err)
	stalled := func() { <-t.Context().Done() }
	return newGuard(Options{Supervision: Supervision{Ranks: &Ranks{Oversight: &Oversight{Users: users, Used: stalled}}}}), func() bool {
		for {
			n, err := unix.Poll([]unix.PollFd{{Fd: int32(users.Fd()), Events: unix.POLLIN}}, 0)
			if err == nil {
				return n > 0
			}
		}
	}
}

// runningCaller returns a process that has begun to run with those variables.
func runningCaller(t *testing.T, environ ...string) caller {
	c := exec.Command("/bin/sh", "-c", "echo; read _")
	c.Env = environ
	input, err := c.StdinPipe()
	require.NoError(t, err)
	output, err := c.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, c.Start())
	t.Cleanup(func() { _, _ = input.Close(), c.Wait() })
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)
	return caller(c.Process.Pid)
}

func TestTheSupervisorCanSeeACallerBeforeItIsAnswered(t *testing.T) {
	g, hasUsers := overseenGuard(t)
	g.noteUse(caller(os.Getpid()))
	assert.False(t, hasUsers(), "treecache's own processes do not count")
	g.noteUse(runningCaller(t, "HOME=/"))
	assert.True(t, hasUsers())
}

func TestACallerThatTakesPlainErrorsIsNoUser(t *testing.T) {
	g, hasUsers := overseenGuard(t)
	g.noteUse(runningCaller(t, "TREECACHE_PLAIN_ERRORS=1"))
	assert.Eventually(t, func() bool { return !hasUsers() }, time.Minute, time.Millisecond)
}
