package procfs

import (
	"os"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestThePathsOfACallThatChangesAFileAreKnown(t *testing.T) {
	dir, err := os.Open("/dev")
	require.NoError(t, err)
	defer dir.Close()
	var pins runtime.Pinner
	defer pins.Unpin()
	text := func(s string) uint64 {
		first := &[]byte(s + "\x00")[0]
		pins.Pin(first)
		return uint64(uintptr(unsafe.Pointer(first)))
	}
	fd, a, b := uint64(dir.Fd()), text("/a"), text("b")
	check := func(path, newPath string, number int, args ...uint64) {
		call := SystemCall{Number: number}
		copy(call.Args[:], args)
		assert.Equal(t, PathCall{number, path, newPath}, Thread(os.Getpid()).PathsOf(call))
	}
	for _, number := range []int{unix.SYS_TRUNCATE, unix.SYS_SETXATTR, unix.SYS_LREMOVEXATTR} {
		check("/a", "", number, a, b)
	}
	for _, number := range []int{unix.SYS_UNLINKAT, unix.SYS_FCHMODAT, unix.SYS_FCHOWNAT, unix.SYS_UTIMENSAT} {
		check("/dev/b", "", number, fd, b)
	}
	check("/dev/b", "", unix.SYS_SYMLINKAT, a, fd, b)
	check("/a", "/dev/b", unix.SYS_RENAMEAT2, fd, a, fd, b)
}

func TestAPathThatIsSlowToReadIsNotTakenForAHiddenOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := func() PathCall { time.Sleep(20 * time.Second); return PathCall{Path: "/f"} }
		call, err := AwaitPaths(25*time.Second, slow)
		require.NoError(t, err)
		assert.Equal(t, "/f", call.Path)
		_, err = AwaitPaths(5*time.Second, slow)
		assert.Error(t, err)
		time.Sleep(time.Minute) // lets the read end
	})
}
