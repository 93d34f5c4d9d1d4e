package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/sys/fstype"
)

// quirks are the habits of a FUSE file system that mirrors a directory.
type quirks struct {
	name           string // the mount's type is "fuse." and this
	wholeSeconds   bool
	roundFiles     bool  // only files are stamped with whole seconds
	lag            int64 // seconds by which its clock is behind
	madeUpInodes   bool  // in listings
	noDirectIO     bool
	directorySize  uint64
	lazySize       *uint64 // what lookups say of every file, as Lustre's may
	readDirPlus    bool    // listings bring attributes
	mountOptions   []string
	cacheLife      time.Duration // of names and attributes
	cachesListings bool
	image          bool // statfs is that of EROFS
	writeBack      bool
	longestRead    uint32
	slowMkdir      time.Duration
	falseHoles     bool // every search for data finds none

	mu    sync.Mutex // guards hooks, and is held while one runs
	hooks hooks
	// beforeStat, if set, is told of each forced stat before that is answered, and may hold it up.
	beforeStat atomic.Pointer[func(ino uint64)]
	// beforeLookup is the same for each lookup.
	beforeLookup atomic.Pointer[func(name string)]
	// aroundNextOpen, if set, is left to make the next open of a file.
	aroundNextOpen atomic.Pointer[func(open func())]

	statFailuresAfterRead         atomic.Int64
	statFailures, lostReads       atomic.Int64
	laterPageFailures, firstPages atomic.Int64
	failingPages                  sync.Map // of the numbers of requests for later pages
	laterPages                    atomic.Int64
	requests, bytesRead           atomic.Int64
	denials                       atomic.Int64 // how many more opens, and lookups of "denied", fail with EACCES
}

// hooks let a test change what storage says as it goes.
type hooks struct {
	attributes func(*fuse.Attr)
	// hides makes the lookup of a name fail, or with "" a listing empty.
	hides func(name string) bool
}

func (q *quirks) hook(h hooks) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.hooks = h
}

func (q *quirks) hides(name string) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.hooks.hides != nil && q.hooks.hides(name)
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
	if q.writeBack {
		options.ExtraCapabilities = fuse.CAP_WRITEBACK_CACHE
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
		if err := unix.Unmount(top, unix.MNT_DETACH); err != nil && !errors.Is(err, unix.EINVAL) { // the test may have unmounted it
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
	a.Ctime, a.Mtime = uint64(int64(a.Ctime)-q.lag), uint64(int64(a.Mtime)-q.lag)
	if q.wholeSeconds || q.roundFiles && a.IsRegular() {
		a.Atimensec, a.Mtimensec, a.Ctimensec = 0, 0, 0
	}
	if q.directorySize > 0 && a.IsDir() {
		a.Size = q.directorySize
	}
	if q.madeUpInodes {
		a.Ino += 1 << 40
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.hooks.attributes != nil {
		q.hooks.attributes(a)
	}
}

func (f quirkyFS) Lookup(cancel <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if before := f.beforeLookup.Load(); before != nil {
		(*before)(name)
	}
	if f.hides(name) {
		return fuse.ENOENT
	}
	if name == "denied" && f.denials.Add(-1) >= 0 {
		return fuse.EACCES
	}
	defer f.distort(&out.Attr)
	status := f.RawFileSystem.Lookup(cancel, in, name, out)
	if f.lazySize != nil && out.IsRegular() {
		out.Size = *f.lazySize
	}
	return status
}

func (f quirkyFS) StatFs(cancel <-chan struct{}, in *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	if f.image {
		*out = fuse.StatfsOut{Blocks: 1, Ffree: 1}
		return fuse.OK
	}
	return f.RawFileSystem.StatFs(cancel, in, out)
}

func (f quirkyFS) Statx(<-chan struct{}, *fuse.StatxIn, *fuse.StatxOut) fuse.Status {
	return fuse.ENOSYS
}

func (f quirkyFS) GetAttr(cancel <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	if f.statFailures.Add(-1) >= 0 {
		return fuse.EIO
	}
	if _, err := os.Stat(f.disk); err != nil {
		return fuse.ENOENT
	}
	if before := f.beforeStat.Load(); before != nil && f.RawFileSystem.GetAttr(cancel, in, out).Ok() {
		(*before)(out.Ino)
	}
	defer f.distort(&out.Attr)
	return f.RawFileSystem.GetAttr(cancel, in, out)
}

func (f quirkyFS) Open(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if f.denials.Add(-1) >= 0 {
		return fuse.EACCES
	}
	if f.noDirectIO && in.Flags&syscall.O_DIRECT != 0 {
		return fuse.EINVAL
	}
	in.Flags &^= syscall.O_DIRECT
	defer func() { out.OpenFlags, out.BackingID = f.openFlags(), 0 }()
	if around := f.aroundNextOpen.Swap(nil); around != nil {
		var status fuse.Status
		(*around)(func() { status = f.RawFileSystem.Open(cancel, in, out) })
		return status
	}
	return f.RawFileSystem.Open(cancel, in, out)
}

func (f quirkyFS) OpenDir(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if f.denials.Add(-1) >= 0 {
		return fuse.EACCES
	}
	status := f.RawFileSystem.OpenDir(cancel, in, out)
	if f.cachesListings {
		out.OpenFlags |= fuse.FOPEN_CACHE_DIR | fuse.FOPEN_KEEP_CACHE
	}
	return status
}

func (f quirkyFS) Mkdir(cancel <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	time.Sleep(f.slowMkdir)
	return f.RawFileSystem.Mkdir(cancel, in, name, out)
}

func (f quirkyFS) Create(cancel <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	defer func() { out.OpenFlags, out.BackingID = f.openFlags(), 0 }()
	return f.RawFileSystem.Create(cancel, in, name, out)
}

func (q *quirks) openFlags() uint32 {
	if q.lazySize != nil || q.longestRead > 0 {
		return fuse.FOPEN_DIRECT_IO // so that reads, like Lustre's, go by the true size
	}
	return fuse.FOPEN_KEEP_CACHE
}

func (f quirkyFS) ReadDir(cancel <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	if f.hides("") {
		return fuse.OK
	}
	if in.Offset == 0 {
		f.firstPages.Add(1)
	} else if _, fails := f.failingPages.Load(f.laterPages.Add(1)); fails || f.laterPageFailures.Add(-1) >= 0 {
		return fuse.Status(unix.ENOTCONN)
	}
	return f.RawFileSystem.ReadDir(cancel, in, out)
}

func (f quirkyFS) Lseek(cancel <-chan struct{}, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	if f.falseHoles {
		return fuse.Status(syscall.ENXIO)
	}
	return f.RawFileSystem.Lseek(cancel, in, out)
}

func (f quirkyFS) Read(cancel <-chan struct{}, in *fuse.ReadIn, buf []byte) (fuse.ReadResult, fuse.Status) {
	if f.longestRead > 0 {
		in.Size = min(in.Size, f.longestRead)
		buf = buf[:in.Size]
	}
	result, status := f.RawFileSystem.Read(cancel, in, buf)
	if !status.Ok() {
		return nil, status
	}
	data, status := result.Bytes(buf)
	f.bytesRead.Add(int64(len(data)))
	f.statFailures.Store(f.statFailuresAfterRead.Load())
	if f.lostReads.Load() > 0 {
		f.lostReads.Add(-1)
		return nil, fuse.EIO
	}
	return fuse.ReadResultData(data), status
}

func TestWholeSecondStampsMoveTheInstantToAWholeSecond(t *testing.T) {
	t.Parallel()
	s := onQuirks(t, &quirks{wholeSeconds: true})
	s.write("d/kept", "old", "d/rewritten", "old")
	instant, _ := Take([]string{"/", s.top + "/not/there/yet"}, Config{})
	assert.Zero(t, instant.Nanosecond())
	j := s.start()
	j.list("d")
	s.write("d/rewritten", "new")
	j.gives("d/kept", "old")
	j.refuses("d/rewritten", unix.ESTALE)
}

func TestWholeSecondStampsThatNobodyNoticedGiveNoWrongAnswer(t *testing.T) {
	t.Parallel()
	s := onQuirks(t, &quirks{wholeSeconds: true})
	s.write("d/a", "old")
	j := s.start()
	j.list("d")
	instant := time.Now().Add(time.Millisecond)
	j.useReader(Config{Instant: instant})
	require.NoError(t, AwaitClock(context.Background(), instant))
	s.write("d/a", "new")
	j.refuses("d/a", unix.ESTALE)
}

func TestStampIsOldOnlyIfItsWholeTickIs(t *testing.T) {
	r, m := Reader{config: Config{Instant: time.Unix(100, 500)}}, new(mount)
	for stamp, want := range map[item.Timestamp]bool{
		{Sec: 99}: true, {Sec: 99, Nsec: 999999999}: true, {Sec: -1 << 62}: true, {Sec: 100, Nsec: 499}: true,
		{Sec: 100}: false, {Sec: 100, Nsec: 500}: false, {Sec: 101}: false, {Sec: 1 << 62}: false,
	} {
		assert.Equal(t, want, r.old(m, stamp), stamp)
	}
}

func TestRoundStampOnStorageWithFractionsIsOld(t *testing.T) {
	t.Parallel()
	s := onQuirks(t, &quirks{roundFiles: true})
	s.write("d/a", "a")
	s.start().gives("d/a", "a")
}

func TestStorageWhoseClockIsWrongGivesTheSnapshotAllTheSame(t *testing.T) {
	t.Parallel()
	for _, q := range []*quirks{{lag: 10}, {lag: -10}, {lag: 10, wholeSeconds: true}} {
		t.Run(fmt.Sprint(q.lag, q.wholeSeconds), func(t *testing.T) {
			t.Parallel()
			s := onQuirks(t, q)
			s.write("d/kept", "old", "d/rewritten", "old")
			j := s.startWith(Config{Skew: 50 * time.Millisecond})
			j.list("d")
			s.write("d/rewritten", "new")
			j.gives("d/kept", "old")
			j.refuses("d/rewritten", unix.ESTALE)
			left, err := os.ReadDir(s.disk)
			require.NoError(t, err)
			assert.Len(t, left, 1)
		})
	}
}

var forcesLookups = fstype.ClientOf(fstype.Mount{Type: "fuse"}).Forcible

func TestAMountWithAFlawIsNotServed(t *testing.T) {
	m := newMount(&mountinfo.Info{Mountpoint: "/pool", FSType: "fuse.mergerfs"}, nil)
	assert.False(t, new(Reader).serves(m))
	assert.ErrorContains(t, notServed("/pool/x", m), "only one of its branches")
}

func TestFineStampsKeepTheInstantClose(t *testing.T) {
	earliest := time.Now().Add(time.Minute)
	table, err := readMounts()
	require.NoError(t, err)
	instant := readClocks(table, []string{t.TempDir(), "/usr/bin", "/proc"}, nil, time.Minute).instant(time.Minute)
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

// remembersOldName starts a job on a client that takes d/name to be v1, where storage has v2.
func remembersOldName(t *testing.T) *job {
	s := onQuirks(t, &quirks{cacheLife: time.Hour})
	s.write("d/a", "a", "d/b", "b", "d/name", "v1", "d/next", "v2")
	require.FileExists(t, s.top+"/d/name")
	s.rename("d/name", "d/previous")
	s.rename("d/next", "d/name")
	return s.start()
}

func TestClientThatRemembersNamesForLongIsMadeToAskAgain(t *testing.T) {
	t.Parallel()
	if !forcesLookups {
		t.Skip("needs Linux 5.11")
	}
	remembersOldName(t).gives("d/name", "v2")
	j := remembersOldName(t)
	j.write("d/output", "") // so that there is no listing to go by
	j.gives("d/name", "v2")
}

func TestClientThatCannotBeMadeToAskGivesAnErrorAndNotTheWrongFile(t *testing.T) {
	t.Parallel()
	j := remembersOldName(t)
	j.mounts.table[j.top].Client = fstype.Client{NameLife: time.Second}
	j.gives("d/a", "a")
	j.gives("d/b", "b")
	assertRefusal(t, unix.ENOENT, j.alone("d/absent")) // waits until names are taken to have settled
	j.impatient()
	_, err := j.read("d/name")
	assertPassing(t, err)
}

func TestALazySizeIsNeverHeldAgainstAFile(t *testing.T) {
	t.Parallel()
	for _, lazy := range []uint64{0, 5000, 3 * item.ChunkSize} {
		t.Run(fmt.Sprint(lazy), func(t *testing.T) {
			t.Parallel()
			q := &quirks{lazySize: &lazy, cacheLife: time.Nanosecond}
			s, small := onQuirks(t, q), noise(20_000)
			s.write("emptied", "", "small", small, "large", large)
			j := s.start()
			likeLustre := func() { j.mounts.table[j.top].Client = fstype.Client{} }
			likeLustre()
			j.gives("emptied", "")
			j.gives("small", small)
			assert.EqualValues(t, len(small), q.bytesRead.Load())
			assert.EqualValues(t, len(large), j.stat("large").Size)
			j.changeRoot()
			likeLustre()
			j.gives("large", large)
		})
	}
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

func TestAListingGoesOnOnlyFromABookmarkThatHolds(t *testing.T) {
	t.Parallel()
	const files = 5000
	s := onDisk(t)
	for i := range files {
		s.write(fmt.Sprint("d/", i), "")
	}
	j := s.start()
	var (
		emitted  item.Dirents
		bookmark Bookmark
	)
	list := func(runs Runs) item.Dirents {
		rest, err := j.ListingInRuns(t.Context(), j.abs("d"), j.stat("d"), runs)
		require.NoError(t, err)
		return rest
	}
	list(Runs{Emit: func(run item.Dirents, reached Bookmark) error {
		if len(emitted) < files/2 {
			emitted, bookmark = append(emitted, run...), reached
		}
		return nil
	}})
	rest := list(Runs{From: bookmark})
	assert.Less(t, len(rest), files*3/4)
	assert.Len(t, append(emitted, rest...).Listing(), files)
	for _, foreign := range []Bookmark{{bookmark.Offset, "another"}, {-1, bookmark.Name}, {1 << 62, "another"}} {
		assert.Len(t, list(Runs{From: foreign}), files)
	}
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
	names, err := j.names("d")
	require.NoError(t, err)
	assert.Len(t, names, 1500)
}
