package fuse

import (
	"context"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/mount/deadline"
	"kestrel.example/treecache/internal/status"
	"kestrel.example/treecache/internal/view"
)

// A stub is a directory of given children, or a node whose every call runs fail.
type stub struct {
	view.Node
	entry    item.Entry
	children map[string]*stub
	fail     func(context.Context) error
}

func (s *stub) Entry() item.Entry { return s.entry }

func (s *stub) Lookup(ctx context.Context, name string) (view.Node, error) {
	if child, ok := s.children[name]; ok {
		return child, nil
	}
	return nil, s.fail(ctx)
}

func (s *stub) ReadAt(ctx context.Context, _ []byte, _ int64) error { return s.fail(ctx) }

const helperThread = 77

func isHelper(thread uint32) bool { return thread == helperThread }

func fileSystemOf(root view.Node) *fileSystem {
	fs := newFileSystem(privateState(), root, Options{Dir: "/prefix", Patience: patience, InPlace: []string{"/env"}, Counters: &Counters{}, IsWarmer: isHelper}, func() {})
	fs.deadlines.Callers.Waiters = func() []deadline.Waiter { return nil }
	fs.deadlines.Callers.Walkers = func() deadline.Walkers { return nil }
	return fs
}

func lookup(fs *fileSystem, name string) (out fuse.EntryOut, code fuse.Status) {
	code = fs.Lookup(nil, &fuse.InHeader{NodeId: fuse.FUSE_ROOT_ID}, name, &out)
	return out, code
}

func TestOnlyARefusalReachesRanksAsItsErrno(t *testing.T) {
	for err, want := range map[error]fuse.Status{
		item.ErrMissing:                                 fuse.OK,
		&item.Refusal{Errno: syscall.ESTALE}:            fuse.Status(syscall.ESTALE),
		&protocol.Fail{Reason: item.ErrChanged.Error()}: fuse.Status(syscall.ESTALE),
		fmt.Errorf("dial: %w", syscall.ENOENT):          fuse.EIO,
		fmt.Errorf("signal: %w", syscall.EINTR):         fuse.EIO,
	} {
		fs := fileSystemOf(&stub{fail: func(context.Context) error { return err }})
		out, code := lookup(fs, "x")
		assert.Equal(t, want, code, err)
		assert.Zero(t, out.NodeId)

		var report status.Mount
		fs.Counters.Report(&report)
		if want == fuse.OK {
			assert.Equal(t, status.Mount{Lookups: 1, Misses: 1}, report)
		} else {
			assert.Equal(t, []status.Failure{{Path: "/x", Reason: err.Error(), Changed: want == fuse.Status(syscall.ESTALE)}}, report.Failures)
		}
	}
}

// A filtered stub's filter rules every name out.
type filtered struct{ *stub }

func (f filtered) Lookup(context.Context, string) (view.Node, error) { return f, nil }
func (filtered) Miss([]byte, bool) bool                              { return true }

func TestAFilterAnswersNeitherForTheTopDirectoryNorForANameThatIsTooLong(t *testing.T) {
	fs := fileSystemOf(filtered{&stub{entry: item.Entry{Mode: syscall.S_IFDIR}}})
	dir, _ := lookup(fs, "dir")
	in := &fuse.InHeader{NodeId: dir.NodeId}
	assert.False(t, fs.rulesOut(&fuse.InHeader{NodeId: fuse.FUSE_ROOT_ID}, []byte(job.RankDir[1:]), true))
	assert.False(t, fs.rulesOut(in, make([]byte, 256), true))
	name := []byte("libm.so")
	assert.True(t, fs.rulesOut(in, name, false))
	assert.Zero(t, testing.AllocsPerRun(9, func() { fs.rulesOut(in, name, true) }))

	var report status.Mount
	fs.Counters.Report(&report)
	assert.Equal(t, status.Mount{Lookups: 11, Misses: 10}, report)
}

func TestAnErrorInReadingAheadIsNoRanksError(t *testing.T) {
	fs := fileSystemOf(&stub{fail: func(context.Context) error { return &item.Refusal{Errno: syscall.ESTALE} }})
	in := fuse.InHeader{NodeId: fuse.FUSE_ROOT_ID, Caller: fuse.Caller{Pid: helperThread}}
	assert.Equal(t, fuse.Status(syscall.ESTALE), fs.Lookup(nil, &in, "x", &fuse.EntryOut{}))

	var report status.Mount
	fs.Counters.Report(&report)
	assert.Zero(t, report)
}

func TestPythonsSearchOfTheMachinesOwnDiskIsNotReported(t *testing.T) {
	fs := fileSystemOf(&stub{fail: func(context.Context) error { return &item.Refusal{Errno: syscall.EACCES} }})
	for _, name := range []string{"python312.zip", "data.zip"} {
		_, code := lookup(fs, name)
		assert.Equal(t, fuse.EACCES, code)
	}
	var report status.Mount
	fs.Counters.Report(&report)
	assert.EqualValues(t, 1, report.Errors)
	assert.Equal(t, "/data.zip", report.Failures[0].Path)
}

func TestReadingAheadForNobodyServesNobody(t *testing.T) {
	fs := fileSystemOf(&stub{entry: item.Entry{Size: 100}, fail: func(context.Context) error { return nil }})
	served := func(thread uint32) int64 {
		in := &fuse.ReadIn{InHeader: fuse.InHeader{NodeId: fuse.FUSE_ROOT_ID}, Size: 10}
		in.Pid = thread
		_, code := fs.read(in, time.Now(), make([]byte, 10))
		assert.Equal(t, fuse.OK, code)
		var mountProcess status.Mount
		fs.Counters.Report(&mountProcess)
		return mountProcess.ReadBytes
	}
	assert.Zero(t, served(helperThread))
	assert.EqualValues(t, 20, served(helperThread+1))
}

func TestOnlyHardLinksShareAKernelInode(t *testing.T) {
	file, dir := item.Entry{Mode: syscall.S_IFREG, Ino: 5, Nlink: 2, Ctime: item.Timestamp{Nsec: 1}}, item.Entry{Mode: syscall.S_IFDIR, Ino: 6}
	newer, elsewhere := file, file
	newer.Ctime.Nsec++
	elsewhere.Volume++
	fs := fileSystemOf(&stub{children: map[string]*stub{
		"file": {entry: file}, "link": {entry: file}, "newer": {entry: newer}, "elsewhere": {entry: elsewhere},
		"dir": {entry: dir}, "bound": {entry: dir},
	}})
	id := func(name string) uint64 {
		out, code := lookup(fs, name)
		require.Equal(t, fuse.OK, code)
		return out.NodeId
	}
	assert.Equal(t, id("file"), id("link"))
	assert.Equal(t, id("dir"), id("dir"))
	assert.NotEqual(t, id("file"), id("newer"))
	assert.NotEqual(t, id("file"), id("elsewhere"))
	assert.NotEqual(t, id("dir"), id("bound"))
}

func TestAnInodeIsDroppedWithItsLastLookup(t *testing.T) {
	fs := fileSystemOf(&stub{children: map[string]*stub{"a": {}}})
	lookup(fs, "a")
	out, _ := lookup(fs, "a")
	fs.Forget(out.NodeId, 1)
	assert.NotNil(t, fs.inodes.get(out.NodeId))
	fs.Forget(out.NodeId, 1)
	assert.Nil(t, fs.inodes.get(out.NodeId))
	again, _ := lookup(fs, "a")
	assert.Equal(t, out.NodeId+nextUse, again.NodeId, "its slot is used again, but not its ID")
	assert.Nil(t, fs.inodes.get(out.NodeId))
}

func TestSmallFilesOfAHugeTreeAreFoundAgainWhenNeeded(t *testing.T) {
	children := map[string]*stub{"dir": {entry: item.Entry{Mode: syscall.S_IFDIR}}}
	for i := range maxKept + 1 {
		children[fmt.Sprint(i)] = &stub{entry: item.Entry{Ino: uint64(i), Size: int64(i)}}
	}
	fs := fileSystemOf(&stub{children: children})
	var last fuse.EntryOut
	for i := range maxKept + 1 {
		last, _ = lookup(fs, fmt.Sprint(i))
	}
	assert.Nil(t, fs.inodes.get(last.NodeId).node)
	var out fuse.AttrOut
	require.Equal(t, fuse.OK, fs.GetAttr(nil, &fuse.GetAttrIn{InHeader: fuse.InHeader{NodeId: last.NodeId}}, &out))
	assert.Equal(t, last.Attr, out.Attr)

	dir, _ := lookup(fs, "dir")
	assert.NotNil(t, fs.inodes.get(dir.NodeId).node)
}

func TestLinksIntoSharedStorageStayInside(t *testing.T) {
	for link, want := range map[item.Entry]string{
		{Target: "/soft/lib", Shared: true}: "/prefix/soft/lib",
		{Target: "/env/lib", Shared: true}:  "/prefix/env/lib",
		{Target: "/usr/lib"}:                "/usr/lib",
		{Target: "lib"}:                     "lib",
		{Target: "../lib"}:                  "/prefix/lib", // from the top, it would leave the mount
	} {
		link.Mode = syscall.S_IFLNK
		fs := fileSystemOf(&stub{children: map[string]*stub{"l": {entry: link}}})
		out, _ := lookup(fs, "l")
		target, _ := fs.Readlink(nil, &fuse.InHeader{NodeId: out.NodeId})
		assert.Equal(t, want, string(target))
		assert.EqualValues(t, len(want), out.Size)
	}
}

func TestALinkThatIsTooLongWithThePrefixDoesNotPassForStoragesAnswer(t *testing.T) {
	link := item.Entry{Mode: syscall.S_IFLNK, Shared: true, Target: strings.Repeat("/t", 2045)}
	fs := fileSystemOf(&stub{children: map[string]*stub{"l": {entry: link}}})
	out, _ := lookup(fs, "l")
	_, code := fs.Readlink(nil, &fuse.InHeader{NodeId: out.NodeId})
	assert.Equal(t, fuse.EIO, code)
}

func (*stub) List(context.Context) (item.Listing, error) { return nil, nil }

const patience = 25 * time.Second
