package fuse

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestTooManyQueuedDescriptorsNameTheLimit(t *testing.T) {
	const inChild = "TEST_HAS_OWN_PROCESS"
	if os.Getenv(inChild) == "" {
		child := exec.CommandContext(t.Context(), "/proc/self/exe", "-test.run=^"+t.Name()+"$")
		child.Env = []string{inChild + "=1"}
		out, err := child.CombinedOutput()
		require.NoError(t, err, "%s", out)
		return
	}
	if os.Geteuid() == 0 { // who has no such limit
		require.NoError(t, syscall.Setuid(4259))
	}
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0)
	require.NoError(t, err)
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 32, Max: 32}))
	for err == nil {
		err = SendDescriptors(pair[0], 0)
	}
	require.ErrorContains(t, err, "ulimit -Hn")
}
