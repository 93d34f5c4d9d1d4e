package guard

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/sys/procfs"
	"kestrel.example/treecache/testbed/shelltest"
)

// overseenGuard returns a guard whose news of use never arrives, as if the mount process had stalled.
func overseenGuard(t *testing.T) (g *Guard, hasUsers func() bool) {
	users, err := NewUsers()
	require.NoError(t, err)
	stalled := func() { <-t.Context().Done() }
	return New("", &Ranks{Oversight: &Oversight{Users: users, Used: stalled}}, nil), func() bool {
		for {
			n, err := unix.Poll([]unix.PollFd{{Fd: int32(users.Fd()), Events: unix.POLLIN}}, 0)
			if err == nil {
				return n > 0
			}
		}
	}
}

// runningCaller returns a process that has begun to run with those variables.
func runningCaller(t *testing.T, environ ...string) procfs.Thread {
	return procfs.Thread(shelltest.Start(t, environ))
}

func TestTheSupervisorCanSeeACallerBeforeItIsAnswered(t *testing.T) {
	g, hasUsers := overseenGuard(t)
	g.NoteUse(procfs.Thread(os.Getpid()))
	assert.False(t, hasUsers(), "treecache's own processes do not count")
	g.NoteUse(runningCaller(t, "HOME=/"))
	assert.True(t, hasUsers())
}

func TestACallerThatTakesPlainErrorsIsNoUser(t *testing.T) {
	g, hasUsers := overseenGuard(t)
	g.NoteUse(runningCaller(t, "TREECACHE_PLAIN_ERRORS=1"))
	assert.Eventually(t, func() bool { return !hasUsers() }, time.Minute, time.Millisecond)
}
