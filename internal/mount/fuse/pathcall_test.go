package fuse

import (
	"os"
	"runtime"
	"testing"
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
		call := systemCall{number: number}
		copy(call.args[:], args)
		assert.Equal(t, pathCall{number, path, newPath}, caller(os.Getpid()).pathsOf(call))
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
