package procfs

import (
	"fmt"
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

// A C program passes AT_FDCWD in 32 bits, which is an address in a heap of over 4 GiB.
func TestADescriptorIsNeverTakenForAPathsAddress(t *testing.T) {
	const cwd = uint64(1<<32 + unix.AT_FDCWD)
	size := uintptr(os.Getpagesize())
	heap, _, errno := unix.Syscall6(unix.SYS_MMAP, 1<<32-size, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_FIXED_NOREPLACE, 0, 0)
	require.Zero(t, errno)
	defer func() { _, _, _ = unix.Syscall(unix.SYS_MUNMAP, heap, size, 0) }()
	c := Thread(os.Getpid())
	memory, err := os.OpenFile(c.Path("mem"), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer memory.Close()
	for address, text := range map[uint64]string{cwd: "data", uint64(heap): "/asked"} {
		_, err = memory.WriteAt([]byte(text), int64(address))
		require.NoError(t, err)
	}
	call := SystemCall{Number: unix.SYS_OPENAT, Args: [6]uint64{cwd, uint64(heap)}}
	assert.Equal(t, "/asked", c.PathIn(call))
	assert.Equal(t, "/asked", c.PathsOf(call).Path)
}

func TestAThreadThatIsSlowToFallAsleepIsNotTakenForAHiddenOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		asleep := time.Now().Add(20 * time.Second)
		starved := func(string) string {
			if time.Now().Before(asleep) {
				return "running\n"
			}
			return "257 0x3 0x4"
		}
		assert.Equal(t, UnknownCall, callOnceAsleep(starved, Patience).Number)
		assert.Equal(t, 257, callOnceAsleep(starved, 25*time.Second).Number)
	})
}

func TestAWorkerOfIOUringIsNotTakenToBeInItsMakersCall(t *testing.T) {
	openat := fmt.Sprint(unix.SYS_OPENAT, " 0xffffff9c 0x7000 0x0 0x0 0x0 0x0 ")
	assert.True(t, ParseCall(openat+"0x7ffc0000 0x401000\n").NamesPath())
	assert.False(t, ParseCall(openat+"0x0 0x0\n").NamesPath())
}
