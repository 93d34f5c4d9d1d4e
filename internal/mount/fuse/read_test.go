package fuse

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/status"
)

// readLinks looks up a hard link for each of the errors that reads by them give, and reads the file.
func readLinks(errs ...error) (code fuse.Status, report status.Mount) {
	top := &stub{children: map[string]*stub{}}
	fs, in := fileSystemOf(top), fuse.ReadIn{Size: 1 << 17}
	for i, err := range errs {
		name := string(rune('a' + i))
		entry := item.Entry{Mode: syscall.S_IFREG, Size: 1 << 30, Ino: 5, Nlink: 9, Ctime: item.Timestamp{Nsec: 1}}
		top.children[name] = &stub{entry: entry, fail: func(context.Context) error { return err }}
		out, _ := lookup(fs, name)
		in.NodeId = out.NodeId
	}
	_, code = fs.read(&in, time.Now(), make([]byte, in.Size))
	fs.Counters.Report(&report)
	return code, report
}

func TestEachHardLinkHasFetchesOfItsOwn(t *testing.T) {
	code, _ := readLinks(item.ErrSpent, nil, item.ErrSpent)
	assert.Equal(t, fuse.OK, code)
}

func TestAHardLinkThatHasMovedLeavesTheOthersReadable(t *testing.T) {
	moved := &item.Refusal{Errno: syscall.ESTALE}
	code, _ := readLinks(moved, nil)
	assert.Equal(t, fuse.OK, code)
	code, _ = readLinks(moved, moved)
	assert.Equal(t, fuse.Status(syscall.ESTALE), code)
}

func TestAHardLinkThatHasMovedLeavesTheOthersTheirSharedLock(t *testing.T) {
	entry := item.Entry{Mode: syscall.S_IFREG, Size: 1, Ino: 5, Nlink: 2, Ctime: item.Timestamp{Nsec: 1}}
	for unmoved, want := range map[string]fuse.Status{"/b": fuse.OK, "": fuse.Status(syscall.ESTALE)} {
		fs := fileSystemOf(&stub{children: map[string]*stub{"a": {entry: entry}, "b": {entry: entry}}})
		fs.Unlocked = func(_ context.Context, file string) error {
			if file == unmoved {
				return nil
			}
			return &item.Refusal{Errno: syscall.ESTALE}
		}
		lookup(fs, "a")
		b, _ := lookup(fs, "b")
		assert.Equal(t, want, fs.SetLk(nil, &fuse.LkIn{InHeader: fuse.InHeader{NodeId: b.NodeId}, Lk: fuse.FileLock{Typ: syscall.F_RDLCK}}))
	}
}

func TestACallThatUsesAMappingTellsWhichPagesItNeeds(t *testing.T) {
	page := uint64(os.Getpagesize())
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	require.NoError(t, err)
	defer file.Close()
	mapping, err := unix.Mmap(int(file.Fd()), int64(100*page), int(64*page), unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { assert.NoError(t, unix.Munmap(mapping)) }()
	maps, at := caller(os.Getpid()).read("maps"), uint64(uintptr(unsafe.Pointer(&mapping[4*page])))

	for call, pages := range map[string]uint64{
		fmt.Sprintf("%d %#x %#x %#x", unix.SYS_MADVISE, at, 8*page, unix.MADV_POPULATE_READ): 8,
		fmt.Sprintf("%d %#x %#x %#x", unix.SYS_MADVISE, at, 8*page, unix.MADV_WILLNEED):      0,
		fmt.Sprintf("%d %#x %#x", unix.SYS_MLOCK, at, 99*page):                               60,
		fmt.Sprintf("%d 0x1 %#x %#x", unix.SYS_WRITE, at, 8*page):                            8,
		fmt.Sprintf("%d 0x0 %#x 0x1 0x8001 0x3 %#x", unix.SYS_MMAP, 8*page, 104*page):        8,
		fmt.Sprintf("%d %#x %#x", pageFault, at, at):                                         0,
	} {
		start, length, told := parseCall(call).mappedRange(func() string { return maps })
		if assert.Equal(t, pages > 0, told, call) && told {
			assert.Equal(t, [2]uint64{104 * page, pages * page}, [2]uint64{start, length}, call)
		}
	}
}

func TestReadAheadThatIsTurnedDownIsNoFailure(t *testing.T) {
	code, report := readLinks(item.ErrCostlyGuess)
	assert.Equal(t, fuse.EIO, code)
	assert.Equal(t, status.Mount{Lookups: 1, Reads: 1}, report)
}
