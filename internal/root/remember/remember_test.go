package remember

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/image"
	"kestrel.example/treecache/internal/image/memory"
	"kestrel.example/treecache/internal/image/pack"
	"kestrel.example/treecache/internal/image/save"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/prefetch/trace"
	"kestrel.example/treecache/internal/storage"
	"kestrel.example/treecache/internal/view"
	"kestrel.example/treecache/testbed/standin"
)

// A site is software on the stand-in, with a memory of it.
type site struct {
	*testing.T
	disk, top string
	server    *standin.Server
	memory    job.Memory
	nodes     int
	// timed leaves the memory writer its own times. Otherwise it writes one segment, whole, however busy the machine is.
	timed bool
	// want is what a launch should see: content, a target, or "" for a directory.
	want map[string]string
}

func newSite(t *testing.T) *site { return siteOfAge(t, time.Hour) }

func siteOfAge(t *testing.T, age time.Duration) *site { return siteOn(t, standin.Config{Age: age}) }

func siteOn(t *testing.T, config standin.Config) *site {
	s := &site{T: t, disk: t.TempDir(), top: t.TempDir(), want: map[string]string{}}
	var err error
	config.Dir = s.disk
	s.server, err = standin.Serve(config)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, s.server.Close()) })
	mounted, err := standin.Mount(s.server.Addr(), s.top, standin.MountOptions{})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, mounted.Close()) })
	s.memory = job.Memory{Dirs: []string{s.top + "/env"}, Size: memory.DefaultSize}
	s.rememberIn(t.TempDir(), 0)

	for i := range 40 {
		s.write(fmt.Sprintf("env/d%d/f%d", i%4, i), noise(i*i*100))
	}
	s.write("env/d0/large", noise(5*item.ChunkSize+7))
	require.NoError(t, os.Symlink("f0", s.disk+"/env/d0/link"))
	s.want["env/d0/link"] = "f0"
	return s
}

func (s *site) rememberIn(dir string, number int) {
	s.memory.Dir = fmt.Sprintf("%s/memory-%032x", dir, number)
	s.memory.Trace = s.memory.Dir + "/program.trace"
	_ = os.Mkdir(s.memory.Dir, 0o700) // some tests name one that cannot be
}

func (s *site) segments() []string {
	files, err := filepath.Glob(s.memory.Dir + "/*.snap")
	require.NoError(s, err)
	return files
}

func noise(size int) string {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(size >> 8)}).Read(b)
	return string(b)
}

func (s *site) write(name, content string) {
	require.NoError(s, os.MkdirAll(path.Dir(s.disk+"/"+name), 0o755))
	require.NoError(s, os.WriteFile(s.disk+"/"+name, []byte(content), 0o644))
	s.want[name], s.want[path.Dir(name)] = content, ""
}

// A launch is a job of one node whose cache holds all that it has fetched.
type launch struct {
	*Reader
	cached sync.Map
	// evicted hides the cache's content from the memory writer, and cutOff the memory writer from the root.
	evicted, cutOff atomic.Bool
	// stored counts the items that the memory writer has asked for.
	stored atomic.Int32
	top    view.Node
	writer *Writer
}

func (l *launch) Finish() { l.Reader.Finish(context.Background()) }

// idle is the cache as the memory writer sees it.
type idle struct{ *launch }

// Stored compresses most items that ask for it, as the heads of trees do.
func (l idle) Stored(ctx context.Context, key item.Key) (item.Answer, error) {
	if l.stored.Add(1); l.evicted.Load() {
		return item.Answer{}, errors.New("not worth another fetch")
	}
	answer, err := l.Whole(ctx, key)
	if answer.Compressible && key.Index != 1 {
		answer, _ = pack.Compress(answer)
	}
	return answer, err
}

func (l *launch) Whole(ctx context.Context, key item.Key) (item.Answer, error) {
	get, _ := l.cached.LoadOrStore(key, sync.OnceValues(func() (item.Answer, error) { return l.fetch(ctx, key) }))
	return get.(func() (item.Answer, error))()
}

func (l *launch) fetch(ctx context.Context, key item.Key) (item.Answer, error) {
	if key.Kind == item.KindUnchanged {
		run, matches := l.Runs(nil).Run(int(key.Index)), uint64(0)
		for i, question := range run.Questions {
			if answer, _ := l.Whole(ctx, question); run.Matches(i, answer) {
				matches |= 1 << i
			}
		}
		return run.Validation(matches), nil
	}
	if key.Kind == item.KindEntry || key.Kind == item.KindStat {
		req := storage.EntryRequest{Path: key.Path, Inline: key.Kind == item.KindEntry}
		if dir := path.Dir(key.Path); key.Path != "/" {
			req.Parent, _ = l.Entry(ctx, dir)
			names, _ := item.ReadListing(dir, func(key item.Key) (item.Answer, error) { return l.Whole(ctx, key) })
			if row, ok := names.Find(path.Base(key.Path)); ok {
				req.Listed = &row
			}
		}
		return l.Reader.Entry(ctx, req, storage.NewBuffer())
	}
	e, err := l.Entry(ctx, key.Path)
	if key.Kind == item.KindChunk && err == nil {
		return l.Range(ctx, key, e, storage.NewBuffer())
	}
	listed, err := l.ListingInRuns(ctx, key.Path, e, storage.Runs{OnlyIfMany: true})
	names := listed.Listing()
	return names.Pages(true)[key.Index], err
}

func (l *launch) Entry(ctx context.Context, name string) (item.Entry, error) {
	answer, err := l.Whole(ctx, item.EntryOf(name))
	e, refusal := answer.Entry()
	return e, cmp.Or(err, refusal)
}

func (l *launch) ReadAt(ctx context.Context, key item.Key, p []byte, off int) error {
	answer, err := l.Whole(ctx, key)
	if err = cmp.Or(err, answer.Err()); err == nil {
		copy(p, answer.Body[off:off+len(p)])
	}
	return err
}

func (*launch) Prefetch(item.Key) {}

func (s *site) start() *launch {
	var config storage.Config
	config.Instant, config.Pinned = storage.Take([]string{s.top, s.memory.Dir}, config)
	live := storage.NewReader(config)
	s.Cleanup(func() { _ = live.Close() })
	spec := &job.Spec{Instant: config.Instant, Memory: s.memory, Nodes: make([]job.Address, s.nodes), Deadline: 10 * time.Minute}
	l := &launch{Reader: NewReader(live, spec)}
	writer := NewWriter(s.Context(), spec, idle{l})
	l.writer = writer
	if !s.timed {
		writer.firstRest, writer.segmentLife, writer.finishFor = time.Hour, time.Hour, time.Hour
	}
	l.Send = func(ctx context.Context, batch []byte) error {
		if l.cutOff.Load() {
			return errors.New("cut off")
		}
		return writer.Take(ctx, batch)
	}
	l.Open(s.Context(), l)
	items := memory.NewItems(s.Context(), l, spec)
	l.Follow(nil, 1<<30)
	items.AwaitOpen()
	root, err := view.Live(s.Context(), items)
	require.NoError(s, err)
	l.top, err = view.Resolve(s.Context(), root, s.top)
	require.NoError(s, err)
	return l
}

// readAll reads the whole tree as a rank would, and checks it.
func (s *site) readAll(l *launch) *launch {
	got := map[string]string{}
	var walk func(string, view.Node)
	walk = func(dir string, node view.Node) {
		names, err := node.List(s.Context())
		require.NoError(s, err)
		for _, n := range names {
			child, err := node.Lookup(s.Context(), n.Name)
			require.NoError(s, err)
			name, e := path.Join(dir, n.Name), child.Entry()
			var st unix.Stat_t
			require.NoError(s, unix.Lstat(s.disk+"/"+name, &st))
			assert.Equal(s, []any{st.Ino, st.Ino, st.Mode, uint8(st.Mode >> 12)}, []any{n.Ino, e.Ino, e.Mode, n.Type}, name)
			if got[name] = e.Target; e.IsDir() {
				walk(name, child)
			} else if e.IsFile() {
				content := make([]byte, e.Size)
				for off := int64(0); off < e.Size; off += item.ChunkSize {
					require.NoError(s, child.ReadAt(s.Context(), content[off:min(off+item.ChunkSize, e.Size)], off))
				}
				got[name] = string(content)
			}
		}
	}
	walk("", l.top)
	delete(got, "env")
	assert.Len(s, got, len(s.want))
	for name, want := range s.want {
		content, ok := got[name]
		assert.True(s, ok && content == want, name)
	}
	return l
}

// cost returns what the software's storage serves during do.
func (s *site) cost(do func()) (ops, bytes int64) {
	before := s.server.Counts().Ops
	do()
	after := s.server.Counts().Ops
	return after.Total - before.Total, after.Bytes - before.Bytes
}

func (s *site) launch() (ops, bytes int64) { return s.cost(func() { s.readAll(s.start()).Finish() }) }

func (s *site) assertRemembered() {
	s.Helper()
	ops, bytes := s.launch()
	assert.Zero(s, bytes)
	assert.Less(s, ops, int64(2*len(s.want)+5*5+12), "one for each name and three for each listing, one more for each answer's way, and a few for the pins")
}

func TestWhatHasLeftTheCachesIsRememberedByALaterLaunch(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	launch := func(evicted bool) (bytes int64) {
		_, bytes = s.cost(func() {
			l := s.start()
			l.evicted.Store(evicted)
			s.readAll(l).Finish()
		})
		return bytes
	}
	all := launch(true)
	assert.Equal(t, all, launch(false))
	s.assertRemembered()
}

func TestAWriterThatWasCutOffMissesNothing(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	l := s.start()
	l.cutOff.Store(true)
	s.readAll(l).Finish()
	assert.Empty(t, s.segments())
	l.cutOff.Store(false)
	l.Finish()
	s.assertRemembered()
}

func TestSecondLaunchCostsOneOperationAName(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.launch()
	written, err := memory.List(path.Dir(s.memory.Dir))
	require.NoError(t, err)
	s.assertRemembered()
	again, err := memory.List(path.Dir(s.memory.Dir))
	require.NoError(t, err)
	assert.Equal(t, written, again, "there was nothing to write")

	require.Len(t, s.segments(), 1)
	info, err := os.Stat(s.segments()[0])
	require.NoError(t, err)
	assert.EqualValues(t, 0o600, info.Mode())
	segment, err := image.OpenFile(s.segments()[0])
	require.NoError(t, err)
	defer segment.Close()
	assert.NoError(t, segment.Verify(t.Context()))

	l, large := s.start(), s.top+"/env/d0/large"
	items, piece := memory.NewItems(t.Context(), l, l.spec), make([]byte, item.MinPiece-1)
	items.AwaitOpen()
	_, bytes := s.cost(func() {
		_, err = items.Entry(t.Context(), large)
		require.NoError(t, cmp.Or(err, items.ReadAt(t.Context(), item.RangeOf(large, item.ChunkSize+item.MinPiece, item.MinPiece), piece, 1)))
	})
	assert.Zero(t, bytes)
	assert.True(t, string(piece) == s.want["env/d0/large"][item.ChunkSize+item.MinPiece+1:][:len(piece)])
}

func TestChangesBetweenLaunchesAreServedNewAndThenRemembered(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.launch() // which also leaves the client sure of all the old attributes
	for _, name := range []string{"env/d1/f5", "env/d0/large"} {
		was, err := os.Stat(s.disk + "/" + name)
		require.NoError(t, err)
		s.write(name, "xy"+s.want[name][2:])
		require.NoError(t, os.Chtimes(s.disk+"/"+name, time.Time{}, was.ModTime()))
	}
	s.write("env/d2/added", "added")
	require.NoError(t, os.Rename(s.disk+"/env/d3/f7", s.disk+"/env/d3/f11"))
	s.want["env/d3/f11"] = s.want["env/d3/f7"]
	delete(s.want, "env/d3/f7")
	require.NoError(t, os.Remove(s.disk+"/env/d0/link"))
	require.NoError(t, os.Symlink("f4", s.disk+"/env/d0/link"))
	s.want["env/d0/link"] = "f4"

	_, bytes := s.launch()
	assert.EqualValues(t, len(s.want["env/d1/f5"]+s.want["env/d0/large"]+"added"+s.want["env/d3/f11"]), bytes)
	s.assertRemembered()
}

// saveForAll has the site's software saved as a centre would, with an order.
func (s *site) saveForAll(order ...item.Key) {
	out := s.TempDir() + "/env.snap"
	_, err := save.Save(s.Context(), s.top+"/env", out, save.Choices{Order: order}, save.Storage{Calls: 8}, new(save.Progress))
	require.NoError(s, err)
	version, err := filepath.EvalSymlinks(out)
	require.NoError(s, err)
	s.memory.Snapshots = []string{version}
}

func TestACentresSnapshotIsCheckedFileByFile(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	small, large := s.top+"/env/d1/f9", s.top+"/env/d0/large"
	order := []item.Key{item.EntryOf(small), item.EntryOf(large), item.ChunkOf(large, 2)}
	s.saveForAll(order...)
	assert.Equal(t, order, s.start().Order())
	s.assertRemembered()
	assert.Empty(t, s.segments())

	s.write("env/d1/f5", "xy"+s.want["env/d1/f5"][2:])
	s.write("env/d2/added", "added")
	s.memory.Dir = "" // as for a user who has nowhere to write
	_, bytes := s.launch()
	assert.EqualValues(t, len(s.want["env/d1/f5"]+"added"), bytes)
}

func TestACentresSnapshotDoesNotServeWhatHadJustChanged(t *testing.T) {
	t.Parallel()
	s := siteOfAge(t, 0)
	s.saveForAll()
	_, bytes := s.launch()
	assert.Greater(t, bytes, int64(5*item.ChunkSize))
}

func TestAFileThatHadJustChangedIsNotRemembered(t *testing.T) {
	t.Parallel()
	s := siteOfAge(t, 0)
	f, err := os.OpenFile(s.disk+"/env/d1/f5", os.O_RDWR, 0)
	require.NoError(t, err)
	defer f.Close()
	mapped, err := unix.Mmap(int(f.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { assert.NoError(t, unix.Munmap(mapped)) }()
	// Only the first store to a page is stamped, until that page has been written back.
	for _, b := range []byte("ab") {
		mapped[0], s.want["env/d1/f5"] = b, string(b)+s.want["env/d1/f5"][1:]
		_, bytes := s.launch()
		assert.Greater(t, bytes, int64(5*item.ChunkSize))
	}
}

func TestOnlyWhatWasUsedIsHeldAndTheRestComesFromStorage(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	l := s.start()
	large, err := view.Resolve(t.Context(), l.top, "env/d0/large")
	require.NoError(t, err)
	for _, index := range []int64{3, 1} {
		require.NoError(t, large.ReadAt(t.Context(), make([]byte, 1), index*item.ChunkSize))
	}
	l.Finish()

	all := -len("f0")
	for _, content := range s.want {
		all += len(content)
	}
	_, bytes := s.launch()
	assert.EqualValues(t, all-2*item.ChunkSize, bytes)
	s.assertRemembered()
}

func TestTheRootFollowsATraceWithTheItemsThatNodesWillAskFor(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.launch()
	s.write("env/d2/new", "new")
	var used trace.Recorder
	used.Found(s.top+"/env/d1", "f5")
	used.Missed(s.top+"/env/d3", "absent")
	used.Missed(s.top+"/env/d3", "missing")
	used.Read(used.Found(s.top+"/env/d2", "new"), trace.Range{Length: 3})
	used.Read(used.Found(s.top+"/env/d0", "large"), trace.Range{Offset: 2*item.ChunkSize + 5, Length: 1})
	require.NoError(t, memory.WriteFile(s.memory.Trace, used.Trace().Encode()))

	l := s.start()
	want := []item.Key{item.StatOf(s.top + "/env/d1/f5"), item.ListingOf(s.top+"/env/d3", 0), item.EntryOf(s.top + "/env/d2/new"), item.StatOf(s.top + "/env/d0/large")}
	keys, traced := l.Follow(nil, 1<<30)
	assert.True(t, traced)
	require.Len(t, keys, len(want)+2)
	assert.Equal(t, want, keys[:len(want)])
	assert.Equal(t, item.ChunkOf(s.segments()[0], keys[len(want)].Index+1), keys[len(want)+1])
	keys, _ = l.Follow(nil, 0)
	assert.Len(t, keys, len(want)+1, "it stops once the caches are full")
}

func TestOnlyAJobOfSeveralNodesFollowsWhatAllOfThemUsed(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.nodes = 2
	s.launch()
	keys, _ := s.start().Follow(nil, 1<<30)
	assert.Contains(t, keys, item.StatOf(s.top+"/env/d3/f39"))
	s.nodes = 1
	keys, _ = s.start().Follow(nil, 1<<30)
	assert.Empty(t, keys)
}

func TestAReadAheadOfRanksBringsAllOfItsChunk(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.launch()
	l := s.start()
	large, err := view.Resolve(t.Context(), l.top, "env/d0/large")
	require.NoError(t, err)
	require.NoError(t, large.Await(item.WithUrgency(t.Context(), item.Ahead), 2*item.ChunkSize, 1))
	sources, _ := l.Follow([]item.Key{item.ChunkOf(s.top+"/env/d0/large", 2)}, 1<<30)
	require.Len(t, sources, 2)
	for _, key := range sources {
		_, cached := l.cached.Load(key)
		assert.True(t, cached, key)
	}
}

func TestAnotherProgramSharesTheContentAndGetsItsOwnOrder(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.nodes = 2
	order := func() []item.Key {
		keys, _ := s.start().Follow(nil, 1<<30)
		return keys
	}
	s.launch()
	first := order()
	require.NotEmpty(t, first)
	s.memory.Trace += "2"
	assert.Empty(t, order())
	s.assertRemembered()
	assert.ElementsMatch(t, first, order())
}

func TestOnlySoftwareIsRemembered(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.write("environs/input", "private")
	s.launch()
	_, bytes := s.launch()
	assert.EqualValues(t, len("private"), bytes)
}

var damages = map[string]func(file string) error{
	"flipped": func(file string) error {
		b, err := os.ReadFile(file)
		b[len(b)/5] ^= 1
		b[len(b)/2] ^= 1
		return cmp.Or(err, os.WriteFile(file, b, 0o600))
	},
	"removed":  os.Remove,
	"cut":      func(file string) error { return os.Truncate(file, 100) },
	"replaced": func(file string) error { return memory.WriteFile(file, []byte(noise(9<<20))) },
	"shared":   func(file string) error { return os.Chmod(file, 0o666) },
}

func TestDamagedMemoryCostsOneLaunch(t *testing.T) {
	t.Parallel()
	for name, damage := range damages {
		for _, when := range []string{"before", "during"} {
			t.Run(name+" "+when, func(t *testing.T) {
				t.Parallel()
				s := newSite(t)
				s.launch()
				_, bytes := s.cost(func() {
					var l *launch
					if when == "during" {
						l = s.start()
					}
					require.NoError(t, damage(s.segments()[0]))
					if l == nil {
						l = s.start()
					}
					s.readAll(l).Finish()
				})
				assert.NotZero(t, bytes)
				if when == "during" {
					s.launch() // for what had been fetched from the memory by then
				}
				s.assertRemembered()
			})
		}
	}
}

func TestMemoryThatIsClearedAtTheStartIsMadeAgain(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	require.NoError(t, os.Remove(s.memory.Dir))
	s.launch()
	s.assertRemembered()
}

func TestManyLaunchesAtOnceWriteOneCopyWithoutLocks(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	var launches []*launch
	for range 12 {
		launches = append(launches, s.start())
	}
	var all sync.WaitGroup
	for _, l := range launches {
		all.Go(func() { s.readAll(l).Finish() })
	}
	all.Wait()
	s.launch() // the job that was writing may have ended early
	s.assertRemembered()
	var held, distinct int64
	for _, file := range s.segments() {
		summary, err := image.Summarize(file)
		require.NoError(t, err)
		held += summary.DistinctBytes
	}
	for _, content := range s.want {
		distinct += int64(len(content))
	}
	assert.Equal(t, distinct-int64(len("f0")), held)
}

func TestJobThatIsKilledLaterHasBeenRemembered(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.timed = true
	left := s.memory.Dir + "/00000001.snap.draft" // by an earlier job that was killed
	require.NoError(t, cmp.Or(os.WriteFile(left, nil, 0o600), os.Chtimes(left, time.Time{}, time.Now().Add(-draftLife-time.Second))))
	l := s.readAll(s.start())
	require.Eventually(t, func() bool { return len(s.segments()) > 0 }, time.Minute, 50*time.Millisecond)
	// On a busy machine its fetching may have come to rest more than once, and the draft of a job that lives on would keep others from writing.
	l.Finish()
	s.timed = false
	s.launch()
	s.assertRemembered()
}

func TestMemoryThatCannotBeWrittenCostsOnlyTime(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.rememberIn(s.top, 0)
	_, cold := s.launch()
	assert.NotZero(t, cold)

	if os.Geteuid() != 0 {
		t.Skip("a small disk needs root")
	}
	small := t.TempDir()
	require.NoError(t, unix.Mount("test", small, "tmpfs", 0, "size=8m"))
	defer func() { _ = unix.Unmount(small, unix.MNT_DETACH) }()
	s.rememberIn(small, 0)
	s.launch()
	_, bytes := s.launch()
	assert.Less(t, bytes, cold)
	all, err := memory.List(small)
	require.NoError(t, err)
	assert.Less(t, all[0].Size, int64(5<<20))
}

func TestOldestMemoryMakesRoom(t *testing.T) {
	t.Parallel()
	s, dir := newSite(t), t.TempDir()
	s.memory.Size = 32 << 20
	require.NoError(t, os.WriteFile(dir+"/notes.data", nil, 0o600))
	var dirs []string
	for i := range 4 {
		s.rememberIn(dir, i)
		dirs = append(dirs, s.memory.Dir)
		if s.launch(); i == 1 {
			require.NoError(t, os.Chtimes(dirs[0]+"/00000001.snap", time.Now(), time.Now())) // planning a launch touches it
		}
	}
	all, err := memory.List(dir)
	require.NoError(t, err)
	require.Len(t, all, 3)
	assert.Equal(t, []string{dirs[0], dirs[2], dirs[3]}, []string{all[0].Path, all[1].Path, all[2].Path})
	assert.FileExists(t, dir+"/notes.data")
}

func TestFullMemoryGivesUpWhatIsOutOfDate(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.memory.Size = 14 << 20
	s.launch()
	s.write("env/d0/large", noise(7*item.ChunkSize))
	s.launch()
	s.launch()
	s.assertRemembered()
	all, err := memory.List(filepath.Dir(s.memory.Dir))
	require.NoError(t, err)
	assert.LessOrEqual(t, all[0].Size, s.memory.Size)
}

// A quotaNode is a file on storage that has no locks, and refuses writes beyond a quota.
type quotaNode struct {
	*fs.LoopbackNode
	left *atomic.Int64
}

func (n quotaNode) WrapChild(_ context.Context, child fs.InodeEmbedder) fs.InodeEmbedder {
	return &quotaNode{child.(*fs.LoopbackNode), n.left}
}

func (n quotaNode) Create(ctx context.Context, name string, flags, mode uint32, out *fuse.EntryOut) (*fs.Inode, fs.FileHandle, uint32, syscall.Errno) {
	inode, file, fuseFlags, errno := n.LoopbackNode.Create(ctx, name, flags, mode, out)
	return inode, struct{ fs.FileWriter }{file.(fs.FileWriter)}, fuseFlags, errno // or the kernel would write straight through
}

func (n quotaNode) Write(ctx context.Context, file fs.FileHandle, data []byte, off int64) (uint32, syscall.Errno) {
	if len(data) > 100 && n.left.Add(-int64(len(data))) < 0 { // a few bytes fit once a memory has gone
		return 0, syscall.EDQUOT
	}
	return file.(fs.FileWriter).Write(ctx, data, off)
}

func (quotaNode) Allocate(context.Context, fs.FileHandle, uint64, uint64, uint32) syscall.Errno {
	return syscall.EOPNOTSUPP
}

func (quotaNode) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno { return 0 }

func (quotaNode) Setlk(context.Context, fs.FileHandle, uint64, *fuse.FileLock, uint32) syscall.Errno {
	return syscall.ENOSYS
}

func TestMemoryNeedsNoLocksAndGivesItsRoomBackAtAQuota(t *testing.T) {
	s, home, left := newSite(t), t.TempDir(), new(atomic.Int64)
	disk, err := fs.NewLoopbackRoot(t.TempDir())
	require.NoError(t, err)
	server, err := fs.Mount(home, &quotaNode{disk.(*fs.LoopbackNode), left}, &fs.Options{MountOptions: fuse.MountOptions{EnableLocks: true}})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, unmount(server, home)) })
	t.Setenv(memory.Variable, home)
	plan := func(size int64) int64 {
		s.memory, err = memory.Plan(&job.Spec{Software: s.memory.Dirs}, nil, size, nil)
		require.NoError(t, err)
		return s.memory.Size
	}
	left.Store(10 << 20)
	assert.EqualValues(t, memory.DefaultSize, plan(0))
	plan(memory.DefaultSize) // this storage hides its quota
	s.launch()
	s.assertRemembered()

	s.write("env/d0/large", noise(7*item.ChunkSize))
	s.launch()
	assert.NoDirExists(t, s.memory.Dir)
	assert.InDelta(t, 8<<20, plan(0), 2<<20, "half of the segment and the draft")
	assert.EqualValues(t, 1<<30, plan(1<<30))
}

func TestManySmallSegmentsAreJoined(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.launch()
	for i := range 20 {
		s.write(fmt.Sprint("env/d2/new", i), "new")
		s.write("env/d1/edited", fmt.Sprint(100+i))
		_, bytes := s.launch()
		assert.EqualValues(t, len("new"+"100"), bytes, "nothing is forgotten")
		assert.LessOrEqual(t, len(s.segments()), mostSegments)
	}
	s.assertRemembered()
}

func TestALongLaunchKeepsAllThatItHasWritten(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	l := s.start()
	for name := range s.want {
		node, err := view.Resolve(t.Context(), l.top, name)
		require.NoError(t, err)
		for off := int64(0); node.Entry().IsFile() && off < node.Entry().Size; off += item.ChunkSize {
			require.NoError(t, node.ReadAt(t.Context(), make([]byte, 1), off))
			l.Finish() // which ends a segment, as a rest does
		}
	}
	s.readAll(l).Finish()
	assert.LessOrEqual(t, len(s.segments()), mostSegments)
	s.assertRemembered()
}
