package procfs

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestEveryWayOfReadingShowsHowFarItReaches(t *testing.T) {
	for number, args := range map[int]string{
		unix.SYS_SENDFILE: "0x4 0x3 0x0 0x800000", unix.SYS_COPY_FILE_RANGE: "0x3 0x0 0x4 0x0 0x800000",
		unix.SYS_MMAP: "0x0 0x800000 0x1 0x8002", unix.SYS_WRITE: "0x4 0x7f00000000 0x800000",
	} {
		length, _ := ParseCall(fmt.Sprint(number, " ", args)).bytesTouched()
		assert.EqualValues(t, 8<<20, length, number)
	}
	start, _ := Thread(0).StartOf(ParseCall(fmt.Sprint(unix.SYS_PREADV2, " 0x3 0x7f00000000 0x1 0x1000")))
	assert.EqualValues(t, 4096, start)
}

func TestEveryCallThatMakesANameIsAWrite(t *testing.T) {
	for _, number := range []int{unix.SYS_MKDIRAT, unix.SYS_MKNODAT, unix.SYS_SYMLINKAT} {
		assert.True(t, SystemCall{Number: number}.Writes(), number)
	}
	assert.False(t, SystemCall{Number: unix.SYS_OPENAT}.Writes())
}

func TestACallThatUsesAMappingTellsWhichPagesItNeeds(t *testing.T) {
	page := uint64(os.Getpagesize())
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	require.NoError(t, err)
	defer file.Close()
	mapping, err := unix.Mmap(int(file.Fd()), int64(100*page), int(64*page), unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { assert.NoError(t, unix.Munmap(mapping)) }()
	maps, at := Thread(os.Getpid()).read("maps"), uint64(uintptr(unsafe.Pointer(&mapping[4*page])))

	for call, pages := range map[string]uint64{
		fmt.Sprintf("%d %#x %#x %#x", unix.SYS_MADVISE, at, 8*page, unix.MADV_POPULATE_READ): 8,
		fmt.Sprintf("%d %#x %#x %#x", unix.SYS_MADVISE, at, 8*page, unix.MADV_WILLNEED):      0,
		fmt.Sprintf("%d %#x %#x", unix.SYS_MLOCK, at, 99*page):                               60,
		fmt.Sprintf("%d 0x1 %#x %#x", unix.SYS_WRITE, at, 8*page):                            8,
		fmt.Sprintf("%d 0x0 %#x 0x1 0x8001 0x3 %#x", unix.SYS_MMAP, 8*page, 104*page):        8,
		fmt.Sprintf("%d %#x %#x", PageFault, at, at):                                         0,
	} {
		start, length, told := ParseCall(call).mappedRange(func() string { return maps })
		if assert.Equal(t, pages > 0, told, call) && told {
			assert.Equal(t, [2]uint64{104 * page, pages * page}, [2]uint64{start, length}, call)
		}
	}
}

func TestA32BitReadIsNotTakenForACallThatOnlyLooks(t *testing.T) {
	for _, number := range []int{3, 145, 180, 333, 378} { // read, readv, pread64, preadv, preadv2
		call := SystemCall{Number: number}
		assert.False(t, call.onlyLooks() || call.NamesPath(), number)
	}
}
