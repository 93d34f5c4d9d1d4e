package sim

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/prefetch/readahead"
	"kestrel.example/treecache/internal/status"
	"kestrel.example/treecache/internal/view"
)

// A record is a range of a large file.
type record struct {
	file        view.LargeFile
	off, length int64
}

// A mount process turns records into items by the real rule.
type mountProcess struct {
	readahead.Items
	rank *rank
	rule *readahead.Rule
}

func (n *node) newMountProcess() *mountProcess {
	f := &mountProcess{}
	room := view.Room{Ahead: n.cache.size / 8, Node: n.cache.size, Job: status.Keepable(n.cache.size, n.nodes)}
	f.rule = readahead.New(f, room, func() bool { return n.cache.crowded }, readahead.Paging{})
	return f
}

func (f *mountProcess) sized(key item.Key) item.Key {
	off, length := key.Range()
	f.rank.sizes[salt.ID(key)] = int(min(length, f.rank.entries[key.Path].Size-off))
	return key
}

func (f *mountProcess) Prefetch(key item.Key) {
	if !f.rank.cache.InMemory(salt.ID(key)) {
		f.rank.want(f.sized(key), protocol.Ahead)
	}
}

func (f *mountProcess) read(n *node, records []record) {
	f.rank = n.read(nil, readPattern{work: time.Duration(n.self) * 100 * time.Microsecond})
	f.rank.more = func() (keys []item.Key) {
		if len(records) == 0 {
			return nil
		}
		r := &records[0]
		read := view.Read{Off: r.off, Length: min(r.length, view.KernelRead)}
		for key := range item.Cover(f.rule.Note(r.file, read), r.file.Path, read.Off, read.Off+read.Length) {
			keys = append(keys, f.sized(key))
		}
		if r.off, r.length = r.off+read.Length, r.length-read.Length; r.length == 0 {
			records = records[1:]
		}
		return keys
	}
}

// records returns so many bytes of new files, in order.
func (w *world) records(total, length, perFile int64) (all []record) {
	for i := range total / (length * perFile) {
		file := view.LargeFile{Path: fmt.Sprint("/input/", i), Size: length * perFile}
		w.create(file.Path, item.Entry{Mode: syscall.S_IFREG, Size: file.Size})
		for k := range perFile {
			all = append(all, record{file, k * length, length})
		}
	}
	return all
}

// orders each return the records of one pass, which is then cut into a share for each node.
var orders = map[string]func(*world, []record) []record{
	"shards": func(_ *world, all []record) []record { return all },
	"shuffled": func(w *world, all []record) []record {
		w.random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		return all
	},
	"columns": func(_ *world, all []record) (order []record) {
		const columns = 11
		for column := range columns {
			for i := column; i < len(all); i += columns {
				order = append(order, all[i])
			}
		}
		return order
	},
}

func TestInputIsFetchedOnceIfItFitsAndCanBeReadThreeTimesIfNot(t *testing.T) {
	t.Parallel()
	const nodes, cache = 4, 32 * MiB
	for name, order := range orders {
		for _, shape := range []struct{ length, perFile int64 }{{64 << 10, 512}, {96 << 10, 13}, {704 << 10, 3}, {1472 << 10, 16}, {5 << 20, 1}} {
			for percent, passes := range map[int64]int{58: 5, 200: maxFetches} {
				t.Run(fmt.Sprint(name, shape, percent), func(t *testing.T) {
					t.Parallel()
					w := start(t, setup{nodes: nodes, cache: cache, seed: uint64(shape.perFile)})
					all := w.records(nodes*cache*percent/100, shape.length, shape.perFile)
					var mountProcesses []*mountProcess
					for _, n := range w.all {
						mountProcesses = append(mountProcesses, n.newMountProcess())
					}
					for pass := range passes {
						records := order(w, slices.Clone(all))
						for i, n := range w.all {
							mountProcesses[i].read(n, records[len(records)*i/nodes:len(records)*(i+1)/nodes])
						}
						w.finish()
						require.Empty(t, w.errors[:min(len(w.errors), 1)], "%d errors in pass %d", len(w.errors), pass+1)
					}
					if percent < 100 {
						require.Zero(t, w.refetches())
					}
				})
			}
		}
	}
}

// readAtOwnPaces has every node read all of input, and waits for that.
func (w *world) readAtOwnPaces(input []item.Key) {
	for i, n := range w.all {
		n.read(input, readPattern{ahead: 4, work: time.Duration(i) * 8 * time.Millisecond})
	}
	w.finish()
}

func TestTheLastPassLeavesNoSlowNodeBehindAndLaterInputIsStillShared(t *testing.T) {
	t.Parallel()
	w := start(t, setup{nodes: 6, cache: 64 * MiB})
	input := w.files("input", 6*64*3/2, item.ChunkSize)
	for range maxFetches {
		w.readAtOwnPaces(input)
		require.Empty(t, w.errors)
	}
	later, before := w.files("later", 64, item.ChunkSize), w.refetches()
	for _, n := range w.all {
		n.read(later, readPattern{})
		w.finish()
	}
	require.Empty(t, w.errors)
	require.Less(t, w.refetches()-before, len(later)/4)
}

func TestANewRootLeavesNoSlowNodeBehind(t *testing.T) {
	t.Parallel()
	w := start(t, setup{nodes: 8, cache: 64 * MiB})
	input := w.files("input", 2000, item.ChunkSize)
	w.after(10*time.Second, w.all[0].kill)
	w.after(11*time.Second, w.all[0].spawn)
	w.readAtOwnPaces(input)
	require.Empty(t, w.errors)
	require.Less(t, w.refetches(), len(input)/20)
}

// startUneven returns a job whose first node has a cache of another size than the rest.
func startUneven(t *testing.T, first, rest int64) *world {
	w := plan(t, setup{nodes: 8, cache: first})
	for _, n := range w.all {
		n.boot()
		w.cache = rest
	}
	w.wait(4 * time.Second)
	return w
}

func TestALargeRootLeavesNoSlowNodeBehindTheOtherCaches(t *testing.T) {
	t.Parallel()
	w := startUneven(t, 256*MiB, 64*MiB)
	input := w.files("input", 2000, item.ChunkSize)
	w.readAtOwnPaces(input)
	require.Empty(t, w.errors)
	require.Less(t, w.refetches(), len(input)/20)
}

func TestAPreloadGoesByTheRoomOfAllNodes(t *testing.T) {
	t.Parallel()
	for first, errno := range map[int64]syscall.Errno{32 * MiB: 0, 128 * MiB: syscall.ENOSPC} {
		w := startUneven(t, first, 160*MiB-first)
		w.files("input", 400, item.ChunkSize)
		w.spec.Preloads = []string{"/input"}
		w.readAll([]item.Key{item.Start}, readPattern{})
		require.Less(t, w.finish(), deadline)
		require.Equal(t, errno, w.answers[salt.ID(item.Start)].Errno)
	}
}

func TestReadingAheadSpendsNoOnlyFetchThatCannotBeKept(t *testing.T) {
	t.Parallel()
	w := start(t, setup{nodes: 2, cache: 64 * MiB, allowed: 1})
	x, y := w.files("x", 300, item.ChunkSize), w.files("y", 200, item.ChunkSize)
	r := w.all[1].read(slices.Concat([]item.Key{item.Start}, x[:200]), readPattern{ahead: 8})
	w.finish()
	for _, key := range x[200:208] {
		r.want(key, protocol.Ahead)
	}
	w.all[1].read(slices.Concat(y, x[200:]), readPattern{})
	w.finish()
	require.Empty(t, w.errors)
}
