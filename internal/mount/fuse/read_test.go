package fuse

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"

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

func TestReadAheadThatIsTurnedDownIsNoFailure(t *testing.T) {
	code, report := readLinks(item.ErrCostlyGuess)
	assert.Equal(t, fuse.EIO, code)
	assert.Equal(t, status.Mount{Lookups: 1, Reads: 1}, report)
}

func TestAFileIsFoundAgainByAnyOfItsHardLinks(t *testing.T) {
	for _, lost := range []string{"its node", "the mount process"} {
		entry := item.Entry{Mode: syscall.S_IFREG, Size: 1, Ino: 5, Nlink: 2, Ctime: item.Timestamp{Nsec: 1}}
		top := &stub{children: map[string]*stub{}}
		state := newStateFile(t)
		fs := nextMountProcess(t, state, top)
		var file fuse.EntryOut
		for _, name := range []string{"old", "new"} {
			top.children[name] = &stub{
				entry: item.Entry{Mode: syscall.S_IFDIR}, fail: func(context.Context) error { return &item.Refusal{Errno: syscall.ESTALE} },
				children: map[string]*stub{"f": {entry: entry, fail: func(context.Context) error { return nil }}},
			}
			dir, _ := lookup(fs, name)
			assert.Equal(t, fuse.OK, fs.Lookup(nil, &fuse.InHeader{NodeId: dir.NodeId}, "f", &file))
			fs.Forget(dir.NodeId, 1)
		}
		clear(top.children["old"].children)
		if fs.inodes.get(file.NodeId).node = nil; lost == "the mount process" {
			fs = nextMountProcess(t, state, top)
		}
		fs.Unlocked = func(context.Context, string) error { return nil }
		in := fuse.InHeader{NodeId: file.NodeId}
		_, code := fs.read(&fuse.ReadIn{InHeader: in, Size: 1}, time.Now(), make([]byte, 1))
		assert.Equal(t, fuse.OK, code, lost)
		assert.Equal(t, fuse.OK, fs.GetAttr(nil, &fuse.GetAttrIn{InHeader: in}, &fuse.AttrOut{}), lost)
		assert.Equal(t, fuse.OK, fs.SetLk(nil, &fuse.LkIn{InHeader: in, Lk: fuse.FileLock{Typ: syscall.F_RDLCK}}), lost)
	}
}
