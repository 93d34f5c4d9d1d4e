package plan

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/prefetch/readahead"
	"kestrel.example/treecache/internal/prefetch/trace"
	"kestrel.example/treecache/internal/view"
	"kestrel.example/treecache/testbed/loadertest"
)

const budget = 64 << 20

// A world is a node's cache that holds a whole tree, and notes what is fetched ahead.
type world struct {
	t       *testing.T
	entries map[string]item.Entry
	content map[string]string
	// paths holds each path by its inode number.
	paths    []string
	top      view.Node
	plan     *Plan
	recorder *trace.Recorder
	// readAhead is the budget of streams.
	readAhead int64
	// slow, if set, is closed when attributes that are fetched ahead may come.
	slow chan struct{}
	// demanded, if set, is called while a rank waits for an entry.
	demanded func(path string)

	mu    sync.Mutex // guards the fields below
	ahead map[item.Key]bool
	// named holds what the kernel knows by name, and stored how much it has of each file.
	named   map[string]bool
	stored  map[string]int64
	hurried []string
}

func inWorld(t *testing.T, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		test(&world{
			t: t, entries: map[string]item.Entry{"/": {Mode: syscall.S_IFDIR}}, content: map[string]string{},
			ahead: map[item.Key]bool{}, named: map[string]bool{}, stored: map[string]int64{},
		})
	})
}

func (w *world) put(p string, e item.Entry) {
	if _, ok := w.entries[path.Dir(p)]; !ok {
		w.put(path.Dir(p), item.Entry{Mode: syscall.S_IFDIR})
	}
	e.Ino, w.paths = uint64(len(w.paths)), append(w.paths, p)
	w.entries[p] = e
}

func (w *world) file(p, content string) {
	w.content[p] = content
	w.put(p, item.Entry{Mode: syscall.S_IFREG, Size: int64(len(content)), Inline: true})
}

// files makes so many files of one size in dir, and returns them in name order.
func (w *world) files(dir string, count int, size int64) (paths []string) {
	for i := range count {
		paths = append(paths, fmt.Sprintf("%s/f%04d", dir, i))
		w.put(paths[i], item.Entry{Mode: syscall.S_IFREG, Size: size, Inline: size <= item.ChunkSize})
	}
	return paths
}

func (w *world) start(spec job.Spec, earlier ...item.Key) {
	live, err := view.Live(w.t.Context(), w)
	if w.readAhead > 0 {
		room := view.Room{Ahead: w.readAhead, Job: 1 << 40}
		live, err = view.LiveAhead(w.t.Context(), w, room, readahead.New(w, room, func() bool { return false }, readahead.Paging{}))
	}
	require.NoError(w.t, err)
	p := New(w.t.Context(), live, Config{Spec: &spec, Recorder: w.recorder, Budget: budget, Memory: 3 << 30, Keepable: 1 << 30, Lookers: 1, Fillers: 1, Ask: w.Prefetch, Validate: w.validate})
	w.top, w.plan = p.Top(), p
	p.Start(w)
	p.Replay(trace.OfOrder(earlier))
	synctest.Wait()
}

func (w *world) validate(ctx context.Context, first, count int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if item.UrgencyOf(ctx) == item.Demand {
		w.hurried = append(w.hurried, w.plan.replay.Load().Paths()[first:first+count]...)
	}
}

// LookUp is the warmer's.
func (w *world) LookUp(paths view.Paths) bool {
	for asked := range paths.All() {
		p := string(asked)
		_, _ = view.Resolve(context.WithValue(w.t.Context(), view.WarmerKey{}, true), w.top, p)
		w.mu.Lock()
		w.named[p] = true
		w.mu.Unlock()
	}
	return true
}

// A blank notes how much of a file is stored.
type blank struct {
	*world
	path string
	size int64
}

func (w *world) Fill(files []view.File, store func([]view.Blank)) {
	var blanks []view.Blank
	for _, e := range files {
		blanks = append(blanks, blank{w, e.Path, e.Size})
	}
	store(blanks)
}

func (b blank) Wanted() bool { return b.size > 0 }

func (b blank) Store(content []byte, _ int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.stored[b.path] += int64(len(content))
}

func (w *world) isStored(p string) bool { return w.stored[p] >= w.entries[p].Size }

// read has a rank read files whole, with time for the plan after each read, and
// returns how many of them it had to wait for.
func (w *world) read(paths ...string) (waits int) {
	for _, p := range paths {
		if !w.ahead[item.EntryOf(p)] {
			waits++
		}
		if w.named[p] {
			continue
		}
		node := w.stat(p)
		for off, size := w.stored[p], node.Entry().Size; off < size; off += item.ChunkSize {
			require.NoError(w.t, node.ReadAt(w.t.Context(), make([]byte, min(size-off, item.ChunkSize)), off))
			synctest.Wait()
		}
	}
	return waits
}

func (w *world) stat(p string) view.Node {
	node, _ := view.Resolve(w.t.Context(), w.top, p)
	synctest.Wait()
	return node
}

// fetched counts the items of a kind that were fetched ahead, at or below a path. Of entries it counts those of files.
func (w *world) fetched(kind item.Kind, below string) (n int) {
	for key := range w.ahead {
		if key.Kind == kind && job.Within(key.Path, below) && (kind != item.KindEntry || !w.entries[key.Path].IsDir()) {
			n++
		}
	}
	return n
}

func (w *world) Prefetch(key item.Key) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.ahead[key] = true
}

func (w *world) note(ctx context.Context, key item.Key) {
	if item.UrgencyOf(ctx) != item.Demand {
		w.Prefetch(key)
	}
}

func (w *world) Entry(ctx context.Context, p string) (item.Entry, error) {
	w.note(ctx, item.EntryOf(p))
	if w.slow != nil && item.UrgencyOf(ctx) != item.Demand && w.entries[p].IsFile() {
		<-w.slow
	}
	if item.UrgencyOf(ctx) == item.Demand && w.demanded != nil {
		w.demanded(p)
	}
	if e, ok := w.entries[p]; ok {
		return e, nil
	}
	return item.Entry{}, item.ErrMissing
}

func (w *world) Whole(ctx context.Context, key item.Key) (item.Answer, error) {
	w.note(ctx, key)
	var l item.Listing
	for _, p := range slices.Sorted(maps.Keys(w.entries)) {
		if p != "/" && path.Dir(p) == key.Path {
			l = append(l, item.Name{Name: path.Base(p), Type: uint8(w.entries[p].Mode >> 12)})
		}
	}
	return l.Pages(true)[0], nil
}

func (w *world) ReadAt(ctx context.Context, key item.Key, p []byte, off int) error {
	w.note(ctx, key)
	copy(p, w.content[key.Path][min(off, len(w.content[key.Path])):])
	return nil
}

func backwards(paths []string) []string {
	slices.Reverse(paths)
	return paths
}

func TestOnceDirectoriesAreUsedWholeOnlyTheFirstFileOfEachIsWaitedFor(t *testing.T) {
	inWorld(t, func(w *world) {
		var dirs [][]string
		for i := range 20 {
			dirs = append(dirs, backwards(w.files(fmt.Sprint("/d", i), 10, 100)))
		}
		w.start(job.Spec{})
		w.read(slices.Concat(dirs[:10]...)...)
		assert.Equal(t, 10, w.read(slices.Concat(dirs[10:]...)...))
		cold := slices.DeleteFunc(slices.Concat(dirs[10:]...), w.isStored)
		assert.InDelta(t, 10+90/coldEvery, len(cold), 1, "the first files, and those that show whether ranks go on reading")
	})
}

func TestTheRestOfASoftwareDirectoryIsAskedForWhileRanksWaitForItsFirstFile(t *testing.T) {
	inWorld(t, func(w *world) {
		var earlier []string
		for i := range convincing {
			earlier = append(earlier, w.files(fmt.Sprint("/sw/d", i), 10, 100)...)
		}
		software, input := w.files("/sw/next", 10, 100), w.files("/input", 10, 100)
		w.start(job.Spec{Software: []string{"/sw"}})
		w.read(earlier...)
		w.stat("/sw/next/absent")
		assert.Zero(t, w.fetched(item.KindEntry, "/sw/next"), "a search passes through many directories")
		meanwhile := map[string]int{}
		w.demanded = func(p string) {
			synctest.Wait()
			meanwhile[p] = w.fetched(item.KindEntry, path.Dir(p))
		}
		w.read(software[3], input[3])
		assert.Equal(t, 9, meanwhile[software[3]])
		assert.Zero(t, meanwhile[input[3]])
	})
}

func TestGuessingEndsSoonAfterRanksCeaseToUseDirectoriesWhole(t *testing.T) {
	fetched := func(spec job.Spec) (n int) {
		inWorld(t, func(w *world) {
			var paths []string
			for i := range 4 * convincing {
				files := backwards(w.files(fmt.Sprint("/sw/d", i), 10, 100))
				if i >= convincing {
					files = files[:1]
				}
				paths = append(paths, files...)
			}
			w.start(spec)
			w.read(paths...)
			for _, first := range paths {
				delete(w.ahead, item.EntryOf(first))
			}
			n = w.fetched(item.KindEntry, "/sw")
		})
		return n
	}
	assert.Equal(t, 9, fetched(job.Spec{}))
	assert.Equal(t, 9, fetched(job.Spec{Software: []string{"/sw"}}))
}

func TestWarmingEndsWhenRanksCeaseToUseDirectoriesWhole(t *testing.T) {
	inWorld(t, func(w *world) {
		var dirs [][]string
		for i := range 40 {
			dirs = append(dirs, w.files(fmt.Sprint("/d", i), 10, 100))
		}
		w.start(job.Spec{})
		w.read(slices.Concat(dirs[:10]...)...)
		for _, dir := range dirs[10:] {
			clear(w.stored)
			w.read(dir[0])
		}
		assert.Empty(t, w.stored)
	})
}

func TestNothingIsWarmedForRanksThatOnlyLookAtFiles(t *testing.T) {
	inWorld(t, func(w *world) {
		var paths []string
		for i := range 20 {
			paths = append(paths, w.files(fmt.Sprint("/d", i), 10, 100)...)
		}
		w.start(job.Spec{})
		for _, p := range paths {
			w.stat(p)
		}
		assert.Empty(t, w.stored)
	})
}

func TestNothingIsPrefetchedForRanksThatTakeAFewFilesOfEachDirectory(t *testing.T) {
	inWorld(t, func(w *world) {
		var some []string
		for i := range 40 {
			files := w.files(fmt.Sprint("/d", i), 10, 100)
			some = append(some, files[7], files[2], files[3])
		}
		w.start(job.Spec{})
		w.read(some...)
		for key := range w.ahead {
			assert.True(t, w.entries[key.Path].IsDir(), key)
		}
		assert.Equal(t, 40, w.fetched(item.KindListing, "/"), "each is asked for with its attributes")
	})
}

func TestARunOfNamesIsContinuedByNoMoreThanItsLength(t *testing.T) {
	inWorld(t, func(w *world) {
		files := w.files("/d", 1000, 100)
		w.start(job.Spec{})
		assert.Equal(t, convincing+1, w.read(files[:20]...))
		assert.LessOrEqual(t, w.fetched(item.KindEntry, "/d"), 40)
	})
}

func TestLargeFilesArePrefetchedOnlyForRanksThatReadThemAndWithinTheBudget(t *testing.T) {
	inWorld(t, func(w *world) {
		looked, read := w.files("/looked", 8, 2<<20), w.files("/read", 200, 2<<20)
		w.start(job.Spec{})
		for _, p := range looked {
			w.stat(p)
		}
		assert.Zero(t, w.fetched(item.KindChunk, "/looked"))
		w.read(read[:100]...)
		assert.True(t, w.ahead[item.ChunkOf(read[100], 1)])
		assert.Zero(t, w.fetched(item.KindChunk, read[100+budget/(2<<20)]))
	})
}

func TestReadingAheadGoesOnIntoTheNextFile(t *testing.T) {
	inWorld(t, func(w *world) {
		files := w.files("/input", 4, 100<<20)
		w.start(job.Spec{})
		w.read(files[1])
		assert.Equal(t, handOver>>20, w.fetched(item.KindChunk, files[2]))
		assert.Equal(t, handOver>>20, w.fetched(item.KindChunk, "/input"))
	})
}

func TestInInputThatOutgrowsTheCachesTheNextFileIsPrefetchedOnlyByNameOrder(t *testing.T) {
	inWorld(t, func(w *world) {
		files := w.files("/input", 40, 100<<20)
		w.start(job.Spec{})
		w.read(files[20], files[4], files[5])
		assert.Zero(t, w.fetched(item.KindChunk, "/input"))
		w.read(files[6])
		assert.Equal(t, handOver>>20, w.fetched(item.KindChunk, files[7]))
	})
}

func TestAStackThatIsReadWholeLeadsToNoGuessesInInputThatOutgrowsTheCaches(t *testing.T) {
	inWorld(t, func(w *world) {
		var stack []string
		for i := range lasting {
			stack = append(stack, w.files(fmt.Sprint("/stack/d", i), 2, 2<<20)...)
		}
		input := w.files("/input", 400, 10<<20)
		w.start(job.Spec{})
		w.read(stack...)
		w.read(input[300], input[40], input[200], input[100], input[7], input[8], input[9])
		assert.Zero(t, w.fetched(item.KindChunk, "/input"))
	})
}

func TestDirectoriesAreListedAheadOfRanksThatRoamButNotAboveTheJob(t *testing.T) {
	inWorld(t, func(w *world) {
		for i := range 100 {
			w.files(fmt.Sprint("/projects/sw/d", i), 1, 100)
		}
		w.files("/projects/other", 1, 100)
		w.start(job.Spec{Pins: []string{"/projects/sw"}})
		for i := range manyDirs {
			w.stat(fmt.Sprint("/projects/sw/d", i, "/absent"))
		}
		assert.True(t, w.ahead[item.ListingOf("/projects/sw/d99", 0)])
		assert.Zero(t, w.fetched(item.KindListing, "/projects/other"))
	})
}

func TestAScriptsImportsAreFetchedAndWarmed(t *testing.T) {
	inWorld(t, func(w *world) {
		w.file("/std/__pycache__/os.cpython-312.pyc", "x")
		w.file("/job/train.py", "import model")
		w.file("/job/model.py", "import layers")
		w.file("/job/layers.py", "pass")
		w.file("/job/unused.py", "pass")
		w.start(job.Spec{})
		w.read("/std/__pycache__/os.cpython-312.pyc", "/job/train.py")
		assert.Zero(t, w.read("/job/model.py", "/job/layers.py"))
		assert.True(t, w.isStored("/job/layers.py"))
		assert.False(t, w.ahead[item.EntryOf("/job/unused.py")])
	})
}

func TestLibrariesAreFoundAsTheLoaderWould(t *testing.T) {
	inWorld(t, func(w *world) {
		w.file("/env/bin/tool", string(loadertest.Library("/elsewhere:${ORIGIN}/none:$ORIGIN/../lib", []string{"libc.so.6", "liba.so.1"})))
		w.file("/env/lib/liba.so.1.2", string(loadertest.Library("/spack/b", []string{"libb.so"})))
		w.put("/env/lib/liba.so.1", item.Entry{Mode: syscall.S_IFLNK, Target: "liba.so.1.2"})
		w.file("/spack/b/libb.so", string(loadertest.Library("", nil)))
		w.file("/elsewhere/libc.so.6", "not read through the cache")
		w.start(job.Spec{InPlace: []string{"/spack"}})
		w.read("/env/bin/tool")
		assert.True(t, w.isStored("/env/lib/liba.so.1.2") && w.isStored("/spack/b/libb.so"))
		assert.Zero(t, w.fetched(item.KindEntry, "/elsewhere"))
	})
}

func TestAnEarlierLaunchIsFollowedAsFarAsThisNodesRanksRepeatIt(t *testing.T) {
	const files, chunksEach = 320, 4 // five times the first credit
	for step, whole := range map[int]bool{1: true, 15: false} {
		inWorld(t, func(w *world) {
			var order []item.Key
			small, large := w.files("/small", files, 100), w.files("/large", files, chunksEach<<20)
			for i := range files {
				order = append(order, item.EntryOf(small[i]), item.EntryOf(large[i]))
				for index := range uint32(chunksEach) {
					order = append(order, item.ChunkOf(large[i], index))
				}
			}
			w.start(job.Spec{}, order...)
			waits := 0
			for i := 0; i < files; i += step {
				waits += w.read(small[i])
			}
			if whole {
				assert.Zero(t, waits)
				assert.Equal(t, files*chunksEach, w.fetched(item.KindChunk, "/large"))
				assert.True(t, w.isStored(large[files-1]) && w.isStored(small[0]))
			} else {
				assert.Less(t, w.fetched(item.KindChunk, "/large"), files*chunksEach/3)
			}
		})
	}
}

func TestWarmingAnEarlierLaunchsChunksBringsNoOthers(t *testing.T) {
	inWorld(t, func(w *world) {
		file := w.files("/lib", 1, 100<<20)[0]
		w.readAhead = budget
		w.start(job.Spec{}, item.ChunkOf(file, 0), item.ChunkOf(file, 1))
		w.stat(file)
		assert.EqualValues(t, 2<<20, w.stored[file])
		assert.Equal(t, 2, w.fetched(item.KindChunk, file))
	})
}

func TestDirectoriesOfOneKindAreListedOnceRanksGoThroughThem(t *testing.T) {
	inWorld(t, func(w *world) {
		for i := range 10 {
			w.files(fmt.Sprint("/site/p", i, ".dist-info"), 1, 100)
			w.files(fmt.Sprint("/site/p", i), 1, 100)
		}
		w.start(job.Spec{})
		for i := range convincing + 1 {
			w.stat(fmt.Sprint("/site/p", i, ".dist-info/absent"))
		}
		assert.Equal(t, 1+10, w.fetched(item.KindListing, "/site"))
	})
}

func TestALookAtASourceFetchesItsCompiledTwin(t *testing.T) {
	inWorld(t, func(w *world) {
		for _, file := range []string{"/std/__pycache__/os.cpython-312.pyc", "/std/__pycache__/re.cpython-312.pyc", "/std/re.py"} {
			w.file(file, "x")
		}
		w.start(job.Spec{})
		w.read("/std/__pycache__/os.cpython-312.pyc")
		w.stat("/std/re.py")
		assert.Zero(t, w.read("/std/__pycache__/re.cpython-312.pyc"))
	})
}

func TestAHugeDirectoryIsPrefetchedAndWarmedOnceLookupsHaveCostAsMuchAsItsListing(t *testing.T) {
	inWorld(t, func(w *world) {
		files := w.files("/huge", 2000, 100)
		w.put("/huge", item.Entry{Mode: syscall.S_IFDIR, Size: 300 * bytesPerOperation, ByName: true})
		w.start(job.Spec{})
		assert.Equal(t, 300, w.read(files[:300]...))
		w.read(files[300:1000]...)
		assert.Zero(t, w.read(files[1000:]...))
		assert.Less(t, len(slices.DeleteFunc(files[1000:], func(p string) bool { return w.isStored(p) })), 50)
	})
}

// tree makes so many directories of ten files below /sw, and returns the files of each.
func (w *world) tree(dirs int) (files [][]string) {
	for i := range dirs {
		files = append(files, backwards(w.files(fmt.Sprintf("/sw/p%d/d%03d", i%7, i), 10, 100)))
	}
	return files
}

func TestSoftwareThatIsUsedWholeIsSweptInProportionToItsUse(t *testing.T) {
	inWorld(t, func(w *world) {
		dirs := w.tree(300)
		w.files("/other", 10, 100)
		w.start(job.Spec{Software: []string{"/sw"}})
		w.read(slices.Concat(dirs[:lasting-1]...)...)
		assert.Less(t, len(w.stored), 10*lasting)
		w.read(slices.Concat(dirs[lasting-1 : 20]...)...)
		assert.InDelta(t, (1+liveLead)*200, len(w.stored), 2*stepNames)
		w.read(slices.Concat(dirs[20:100]...)...)
		assert.Zero(t, w.read(slices.Concat(dirs[100:]...)...))
		assert.Zero(t, w.fetched(item.KindEntry, "/other"))
	})
}

func TestASavedSnapshotIsSweptFurtherAhead(t *testing.T) {
	inWorld(t, func(w *world) {
		dirs := w.tree(250)
		w.start(job.Spec{SavedDirs: []string{"/sw"}})
		w.read(slices.Concat(dirs[:lasting+1]...)...)
		assert.Zero(t, w.read(slices.Concat(dirs[lasting+1:]...)...))
		assert.Greater(t, len(w.stored), 2400)
	})
}

func TestASnapshotThatFitsTheCachesIsSweptAsFarAsMemoryAllows(t *testing.T) {
	for fits, room := range map[bool]int{false: 1 << 30 / 4, true: 3 << 30 / 2} {
		inWorld(t, func(w *world) {
			var dirs [][]string
			for i := range 250 {
				dirs = append(dirs, w.files(fmt.Sprintf("/sw/d%03d", i), 10, item.ChunkSize))
			}
			w.start(job.Spec{SavedDirs: []string{"/sw"}})
			w.plan.SnapshotsFit = fits
			w.read(slices.Concat(dirs[:lasting+1]...)...)
			assert.InDelta(t, 10*lasting+room/4*3/item.ChunkSize+sweepers*stepNames/2, len(w.stored), sweepers*stepNames/2+30)
		})
	}
}

func TestWhatRanksDidIsInTheKernelsCachesInTheNextLaunch(t *testing.T) {
	const files = 20 * stepNames
	spec := job.Spec{Software: []string{"/sw"}, Memory: job.Memory{Dirs: []string{"/sw"}}}
	launch := func(earlier *trace.Trace, each int) (recorder *trace.Recorder, requests, named int) {
		inWorld(t, func(w *world) {
			paths := backwards(w.files("/sw/lib", files, 100))
			w.recorder = new(trace.Recorder)
			w.start(spec)
			w.plan.Replay(earlier)
			synctest.Wait()
			for _, p := range paths[:each] {
				for _, asked := range []string{p + ".so", p} {
					if !w.named[asked] {
						requests++
						w.stat(asked)
					}
				}
				w.read(p)
				assert.True(t, len(earlier.Uses) == 0 || w.isStored(p), p)
			}
			recorder, named = w.recorder, len(w.named)
		})
		return recorder, requests, named
	}
	first, requests, _ := launch(new(trace.Trace), files)
	assert.Equal(t, 2*files, requests)
	require.True(t, first.IsNew())
	recorded := trace.Decode(first.Trace().Encode())

	second, requests, _ := launch(recorded, files)
	assert.InDelta(t, files/stepNames, requests, 1, "only the gates")
	assert.False(t, second.IsNew())
	assert.Len(t, second.Trace().Uses, len(recorded.Uses))

	_, _, named := launch(recorded, 1)
	assert.LessOrEqual(t, named, 2*(firstSteps+stepsEarned)*stepNames, "ranks that stop earn no more")
}

func TestARankAtAGateHurriesThatStepAndNoOther(t *testing.T) {
	inWorld(t, func(w *world) {
		var order []item.Key
		paths := w.files("/sw", 3*stepNames, 100)
		for _, p := range paths {
			order = append(order, item.EntryOf(p))
		}
		w.slow = make(chan struct{})
		defer close(w.slow)
		w.start(job.Spec{Software: []string{"/sw"}}, order...)
		assert.Empty(t, w.hurried)
		w.stat(paths[stepNames])
		assert.ElementsMatch(t, paths[stepNames:2*stepNames], w.hurried)
	})
}

// A stalled kernel has a warmer that never answers.
type stalled struct{ *world }

func (s stalled) LookUp(view.Paths) bool {
	<-s.t.Context().Done()
	return false
}

func TestAStalledWarmerHoldsRanksOnlyBriefly(t *testing.T) {
	inWorld(t, func(w *world) {
		var order []item.Key
		paths := w.files("/sw", 40*stepNames, 100)
		for _, p := range paths {
			order = append(order, item.EntryOf(p))
		}
		w.start(job.Spec{})
		w.plan.Start(stalled{w})
		w.plan.Replay(trace.OfOrder(order))
		synctest.Wait()
		began := time.Now()
		w.read(paths...)
		assert.Equal(t, firstSteps*longestHold, time.Since(began))
	})
}

func TestRanksThatListTheDirectoriesOfATraceAreNotTakenToRoam(t *testing.T) {
	inWorld(t, func(w *world) {
		var order []item.Key
		for _, dir := range w.tree(200)[:50] {
			order = append(order, item.EntryOf(path.Dir(dir[0])), item.EntryOf(dir[0]))
		}
		w.start(job.Spec{Software: []string{"/sw"}}, order...)
		listed := w.fetched(item.KindListing, "/sw")
		for i := 0; i < len(order); i += 2 {
			dir, err := view.Resolve(item.WithUrgency(t.Context(), item.Ahead), w.top, order[i].Path)
			require.NoError(t, err)
			_, err = view.ReadDir(t.Context(), dir, 0)
			require.NoError(t, err)
		}
		synctest.Wait()
		assert.Equal(t, listed, w.fetched(item.KindListing, "/sw"))
	})
}

func TestAScriptThatIsLookedAtBeforePythonStartsIsFollowedToo(t *testing.T) {
	inWorld(t, func(w *world) {
		w.file("/std/__pycache__/os.cpython-312.pyc", "x")
		w.file("/job/train.py", "import model")
		w.file("/job/model.py", "pass")
		w.start(job.Spec{})
		w.stat("/job/train.py")
		assert.False(t, w.isStored("/job/model.py"))
		w.read("/std/__pycache__/os.cpython-312.pyc")
		assert.True(t, w.isStored("/job/model.py"))
	})
}
