package storage

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

// quirks are the habits of a FUSE file system that mirrors a directory.
type quirks struct {
	name          string // the mount's type is "fuse." and this
	wholeSeconds  bool
	madeUpInodes  bool // in listings
	noDirectIO    bool
	directorySize uint64
	readDirPlus   bool // listings bring attributes
	mountOptions  []string
	cacheLife     time.Duration // of names and attributes

	statFailuresAfterRead         atomic.Int64
	statFailures                  atomic.Int64
	laterPageFailures, firstPages atomic.Int64
	requests, bytesRead           atomic.Int64
}

func onQuirks(t testing.TB, q *quirks) site {
	s := site{TB: t, disk: t.TempDir(), top: t.TempDir()}
	q.mount(t, s.disk, s.top)
	return s
}

func (q *quirks) mount(t testing.TB, disk, top string) {
	root, err := fs.NewLoopbackRoot(disk)
	require.NoError(t, err)
	options := &fuse.MountOptions{Name: "quirks", DirectMount: true, DisableReadDirPlus: !q.readDirPlus, DisableSplice: true, Options: q.mountOptions}
	if q.readDirPlus {
		options.ExtraCapabilities = fuse.CAP_READDIRPLUS_AUTO // which fails cached lookups
	}
	if q.name != "" {
		options.Name = q.name
	}
	life := cmp.Or(q.cacheLife, time.Second)
	raw := fs.NewNodeFS(root, &fs.Options{EntryTimeout: &life, AttrTimeout: &life})
	server, err := fuse.NewServer(quirkyFS{raw, q, disk}, top, options)
	require.NoError(t, err)
	go server.Serve()
	require.NoError(t, server.WaitMount())
	t.Cleanup(func() {
		if unix.Unmount(top, unix.MNT_DETACH) != nil {
			assert.NoError(t, server.Unmount())
		}
	})
}

type quirkyFS struct {
	fuse.RawFileSystem
	*quirks
	disk string
}

func (q *quirks) distort(a *fuse.Attr) {
	q.requests.Add(1)
	if q.wholeSeconds {
		a.Atimensec, a.Mtimensec, a.Ctimensec = 0, 0, 0
	}
	if q.directorySize > 0 && a.IsDir() {
		a.Size = q.directorySize
	}
	if q.madeUpInodes {
		a.Ino += 1 << 40
	}
}

func (f quirkyFS) Lookup(cancel <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	defer f.distort(&out.Attr)
	return f.RawFileSystem.Lookup(cancel, in, name, out)
}

func (f quirkyFS) GetAttr(cancel <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	if f.statFailures.Add(-1) >= 0 {
		return fuse.EIO
	}
	if _, err := os.Stat(f.disk); err != nil {
		return fuse.ENOENT
	}
	defer f.distort(&out.Attr)
	return f.RawFileSystem.GetAttr(cancel, in, out)
}

func (f quirkyFS) Open(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if f.noDirectIO && in.Flags&syscall.O_DIRECT != 0 {
		return fuse.EINVAL
	}
	in.Flags &^= syscall.O_DIRECT
	defer func() { out.OpenFlags, out.BackingID = fuse.FOPEN_KEEP_CACHE, 0 }()
	return f.RawFileSystem.Open(cancel, in, out)
}

func (f quirkyFS) ReadDir(cancel <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	if in.Offset == 0 {
		f.firstPages.Add(1)
	} else if f.laterPageFailures.Add(-1) >= 0 {
		return fuse.Status(unix.ENOTCONN)
	}
	return f.RawFileSystem.ReadDir(cancel, in, out)
}

func (f quirkyFS) Read(cancel <-chan struct{}, in *fuse.ReadIn, buf []byte) (fuse.ReadResult, fuse.Status) {
	result, status := f.RawFileSystem.Read(cancel, in, buf)
	if !status.Ok() {
		return nil, status
	}
	data, status := result.Bytes(buf)
	f.bytesRead.Add(int64(len(data)))
	f.statFailures.Store(f.statFailuresAfterRead.Load())
	return fuse.ReadResultData(data), status
}

func TestWholeSecondStampsMoveTheInstantToAWholeSecond(t *testing.T) {
	t.Parallel()
	s := onQuirks(t, &quirks{wholeSeconds: true})
	s.write("d/kept", "old", "d/rewritten", "old")
	assert.Zero(t, Instant([]string{"/", s.top + "/not/there/yet"}, 0).Nanosecond())
	j := s.start()
	j.list("d", false)
	s.write("d/rewritten", "new")
	j.gives("d/kept", "old")
	j.refuses("d/rewritten", unix.ESTALE)
}

func TestWholeSecondStampsThatNobodyNoticedGiveNoWrongAnswer(t *testing.T) {
	t.Parallel()
	s := onQuirks(t, &quirks{wholeSeconds: true})
	s.write("d/a", "old")
	j := s.start()
	j.list("d", false)
	instant := time.Now().Add(time.Millisecond)
	j.useReader(Config{Instant: instant})
	require.NoError(t, awaitClock(context.Background(), instant))
	s.write("d/a", "new")
	j.refuses("d/a", unix.ESTALE)
}

func TestStampIsOldOnlyIfItsWholeTickIs(t *testing.T) {
	for stamp, want := range map[item.Timestamp]bool{
		{Sec: 99}: true, {Sec: 99, Nsec: 999999999}: true, {Sec: -1 << 62}: true, {Sec: 100, Nsec: 499}: true,
		{Sec: 100}: false, {Sec: 100, Nsec: 500}: false, {Sec: 101}: false, {Sec: 1 << 62}: false,
	} {
		assert.Equal(t, want, before(stamp, time.Unix(100, 500)), stamp)
	}
}

func TestFineStampsKeepTheInstantClose(t *testing.T) {
	earliest := time.Now().Add(time.Minute)
	instant := Instant([]string{t.TempDir(), "/usr/bin", "/proc", "relative"}, time.Minute)
	assert.WithinRange(t, instant, earliest, time.Now().Add(time.Minute+fineTick))
}

func TestListingsWithMadeUpInodeNumbersAreNotHeldAgainstFiles(t *testing.T) {
	t.Parallel()
	s := onQuirks(t, &quirks{madeUpInodes: true})
	s.write("d/a", "a", "d/b", "b", "d/c", "c", "d/other", "evil")
	j := s.start()
	j.gives("d/a", "a")
	s.rename("d/other", "d/c")
	j.gives("d/b", "b")
	j.refuses("d/c", unix.ESTALE)
}

func TestClientThatRemembersNamesForLongGivesAnErrorAndNotTheWrongFile(t *testing.T) {
	t.Parallel()
	s := onQuirks(t, &quirks{cacheLife: time.Hour})
	s.write("d/a", "a", "d/b", "b", "d/name", "v1", "d/next", "v2")
	require.FileExists(t, s.top+"/d/name")
	s.rename("d/name", "d/previous")
	s.rename("d/next", "d/name")
	j := s.start()
	j.gives("d/a", "a")
	j.gives("d/b", "b")
	assertRefusal(t, unix.ENOENT, j.alone("d/absent", false)) // waits until names are taken to have settled
	j.impatient()
	_, err := j.read("d/name")
	assertPassing(t, err)
}

func TestStorageWithoutDirectIOIsReadOnceAndPastTheCache(t *testing.T) {
	t.Parallel()
	q := &quirks{noDirectIO: true}
	s := onQuirks(t, q)
	s.write("large", "x"+large[1:])
	_, err := os.ReadFile(s.top + "/large")
	require.NoError(t, err)
	was, err := os.Stat(s.at("large"))
	require.NoError(t, err)
	s.write("large", large)
	require.NoError(t, os.Chtimes(s.at("large"), time.Time{}, was.ModTime()))

	j := s.start()
	q.bytesRead.Store(0)
	chunk, err := j.chunkOf("large", 0)
	require.NoError(t, err)
	assert.True(t, chunk == large[:item.ChunkSize])
	assert.EqualValues(t, item.ChunkSize, q.bytesRead.Load())
}

func TestHugeDirectoryIsAskedByNameButCanBeListed(t *testing.T) {
	t.Parallel()
	s := onQuirks(t, &quirks{directorySize: hugeDirectory + 1})
	for i := range 1500 {
		s.write(fmt.Sprint("d/", i), "")
	}
	j := s.start()
	assert.True(t, j.stat("d").ByName)
	j.gives("d/7", "")
	j.refuses("d/absent", unix.ENOENT)
	names, err := j.names("d", false)
	require.NoError(t, err)
	assert.Len(t, names, 1500)
}
