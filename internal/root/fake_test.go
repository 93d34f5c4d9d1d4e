package root

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/singleflight"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/ledger"
	"kestrel.example/treecache/internal/root/remember"
	"kestrel.example/treecache/internal/storage"
)

// A fake is all that a Root works with, on the clock of a synctest bubble. Its storage has
// the directory "/d", and in that a directory "sub", a file "small" and a file "large".
type fake struct {
	*testing.T
	noReaders
	root    *Root
	flights singleflight.Group

	mu sync.Mutex // guards the fields below
	// log has a line for each thing that the root did to storage or had the ledger decide.
	log    []string
	cached map[item.Key]answer
	counts map[item.ID]int
	values map[item.ID][]byte
	// fault is what reads of content fail with, and outage what all calls do.
	fault, outage error
	crowded       bool
	// silent is how many nodes answer no search.
	silent int
	// planned is how many fetches of each item the planner has spent.
	planned int
	// Storage takes perOp over each call, and the link to replicas perChunk over each chunk.
	perOp, perChunk       time.Duration
	storageFree, linkFree time.Time
	keptChunks            int
	// hang is how much longer each read of the large file takes.
	hang time.Duration
	// largeBlocks is how many the large file has.
	largeBlocks int64
}

type answer = item.Answer

const (
	largeChunks = 1000
	// roundTrip is how long the ledger takes to decide.
	roundTrip = time.Millisecond
)

var (
	small, large = item.EntryOf("/d/small"), item.EntryOf("/d/large")
	chunk, piece = item.ChunkOf("/d/large", 1), item.RangeOf("/d/large", item.ChunkSize, 32<<10)
	zeros        = make([]byte, item.ChunkSize)
)

// withRoot runs test on a root that has cached the given items, and has an empty log.
func withRoot(t *testing.T, known []item.Key, test func(*fake)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fake{T: t, cached: map[item.Key]answer{}, counts: map[item.ID]int{}, values: map[item.ID][]byte{}}
		f.root = New(t.Context(), Config{
			Spec:  &job.Spec{Nodes: make([]job.Address, 30), StorageCalls: job.DefaultStorageCalls, MaxFetches: job.DefaultMaxFetches},
			Cache: f, Peers: f, Ledger: f, Storage: f, Memory: remember.NewReader(nil, &job.Spec{}), Scheduler: Goroutines{},
			CacheSize: 1 << 30, MaxUnkept: 128 << 20,
		})
		for _, key := range known {
			require.NoError(t, f.demand(key))
		}
		f.locked(func() { f.log = nil })
		test(f)
		time.Sleep(time.Hour) // lets the root's own work end
	})
}

func (f *fake) locked(do func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	do()
}

func (f *fake) did(what string) { f.locked(func() { f.log = append(f.log, what) }) }

func (f *fake) hasDone(want ...string) {
	f.Helper()
	synctest.Wait()
	var got []string
	f.locked(func() { got, f.log = f.log, nil })
	require.Equal(f, want, got)
}

func (f *fake) demand(key item.Key) error { return f.Await(f.Context(), key, item.Demand) }

// lose has the job lose an item that it has fetched so many times.
func (f *fake) lose(key item.Key, fetches int) {
	f.locked(func() { delete(f.cached, key); f.counts[f.root.id(key)] = fetches })
	if key.Kind == item.KindPiece {
		require.NoError(f, f.Put(f.root.id(piecesOf(key)), nil))
	}
}

func (f *fake) Await(ctx context.Context, key item.Key, u item.Urgency) error {
	_, err, _ := f.flights.Do(fmt.Sprint(f.root.id(key)), func() (any, error) {
		if f.Has(key) {
			return nil, nil
		}
		return nil, f.root.Fetch(ctx, key, u)
	})
	return err
}

func (f *fake) Demanded() []item.Key { return nil }

func (f *fake) Has(key item.Key) bool { _, ok := f.Read(key); return ok }

func (f *fake) Read(key item.Key) (a answer, ok bool) {
	f.locked(func() { a, ok = f.cached[key] })
	return a, ok
}

func (f *fake) ReadPart(around, part item.Key) (item.Answer, bool) {
	a, ok := f.Read(around)
	from, to := part.Within(around, len(a.Body))
	a.Body = a.Body[from:to]
	return a, ok
}

func (f *fake) Add(key item.Key, a answer, _ Budget, kept func()) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.cached[key] = a
	if kept == nil {
		return nil
	}
	chunks := len(a.Body) / item.ChunkSize
	// Not time.AfterFunc: in a bubble, timers that are due as they are made can crash the race detector.
	Goroutines{}.After(occupy(&f.linkFree, time.Duration(chunks)*f.perChunk), func() {
		f.locked(func() { f.keptChunks += chunks })
		kept()
	})
	return nil
}

// occupy queues work on something that is next free at the given time, and returns the wait for its end.
func occupy(free *time.Time, work time.Duration) time.Duration {
	wait := max(time.Until(*free), 0) + work
	*free = time.Now().Add(wait)
	return wait
}

func (f *fake) Recover(context.Context, item.Key, Budget) bool      { f.did("ask keepers"); return false }
func (f *fake) Keep(_ context.Context, key item.Key, _ Budget) bool { return f.Has(key) }

func (f *fake) Crowded() (crowded bool) {
	f.locked(func() { crowded = f.crowded })
	return crowded
}

func (f *fake) Renew(item.Key) {}

func (f *fake) Weigh([]byte) {}

func (f *fake) Readings(context.Context) map[int]Reading { return nil }

func (f *fake) Search(context.Context, item.Key, Budget) (found bool, silent int, canKeep bool) {
	f.did("ask all")
	return false, f.silent, true
}

func (f *fake) Leading() bool { return true }

func (f *fake) Age(item.ID) (int, bool) { return 0, false }

func (f *fake) Fetches(id item.ID) (n int) {
	f.locked(func() { n = f.counts[id] })
	return n
}

func (f *fake) Grant(_ context.Context, id item.ID, seen int) error {
	time.Sleep(roundTrip)
	switch {
	case f.Fetches(id) != seen:
		return ledger.ErrConflict
	case seen >= job.DefaultMaxFetches:
		return ledger.ErrSpent
	}
	f.locked(func() { f.counts[id]++ })
	f.did("grant")
	return nil
}

// Reserve only notes that it was called, so the grant that follows takes as long as any.
func (f *fake) Reserve(item.ID) error { f.did("reserve"); return nil }

func (f *fake) Refund(id item.ID) {
	f.locked(func() { f.counts[id]-- })
	f.did("refund")
}

func (f *fake) Get(id item.ID) (value []byte, ok bool) {
	f.locked(func() { value, ok = f.values[id] })
	return value, ok
}

func (f *fake) Put(id item.ID, value []byte) error {
	f.locked(func() { f.values[id] = value })
	return nil
}

func (f *fake) Publish(_ context.Context, id item.ID, value []byte) ([]byte, error) {
	time.Sleep(roundTrip)
	if first, ok := f.Get(id); ok {
		return first, nil
	}
	return value, f.Put(id, value)
}

// call is one operation of storage.
func (f *fake) call(what string) (err error) {
	f.did(what)
	var wait time.Duration
	f.locked(func() { wait, err = occupy(&f.storageFree, f.perOp), f.outage })
	time.Sleep(wait)
	return err
}

func (f *fake) Entry(_ context.Context, req storage.EntryRequest, _ []byte) (answer, error) {
	if err := f.call("look up"); err != nil {
		return answer{}, err
	}
	e := item.Entry{Mode: syscall.S_IFDIR}
	var body []byte
	switch path.Base(req.Path) {
	case "absent":
		return item.ErrMissing.Answer(), nil
	case "sub":
		e.ByName = true
	case "large":
		e = item.Entry{Mode: syscall.S_IFREG, Size: largeChunks * item.ChunkSize, Blocks: f.largeBlocks}
	case "small":
		if e = (item.Entry{Mode: syscall.S_IFREG, Size: 1, Inline: req.Inline}); req.Inline {
			if err := req.Permit(); err != nil {
				return answer{}, errors.New(err.Error()) // as storage, which wraps no error
			}
			if err := f.call("read"); err != nil {
				return answer{}, err
			}
			body = zeros[:1]
		}
	}
	return answer{Meta: e.Append(nil), Body: body}, nil
}

func (f *fake) Range(_ context.Context, key item.Key, _ item.Entry, _ []byte) (answer, error) {
	if err := f.call("read"); err != nil {
		return answer{}, err
	}
	time.Sleep(f.hang)
	if refusal, ok := errors.AsType[*item.Refusal](f.fault); ok {
		return refusal.Answer(), nil
	}
	_, length := key.Range()
	return answer{Body: zeros[:length]}, f.fault
}

func (f *fake) Listing(_ context.Context, dir string, _ item.Entry) (item.Listing, error) {
	if err := f.call("list"); err != nil || dir == "/d/sub" && f.fault != nil {
		return nil, cmp.Or(err, f.fault)
	}
	names := item.Listing{{Name: "d", Type: syscall.DT_DIR}, {Name: "large", Type: syscall.DT_REG}, {Name: "small", Type: syscall.DT_REG}, {Name: "sub", Type: syscall.DT_DIR}}
	return slices.Clone(map[string]item.Listing{"/": names[:1], "/d": names[1:]}[dir]), nil
}

func (f *fake) ListingInRuns(ctx context.Context, dir string, e item.Entry, _ storage.Runs) (item.Dirents, error) {
	names, err := f.Listing(ctx, dir, e)
	return item.Dirents(names), err
}

func (f *fake) Probe(context.Context, string, item.Entry) error { return f.call("probe") }
func (f *fake) MountOf(name string) string {
	return map[bool]string{true: "/other"}[name == "/d/small"]
}
func (f *fake) ChunksPerRequest(string) uint32 { return 1 }
func (f *fake) Spent(item.Key) int             { return f.planned }
func (f *fake) ValidatesInTurn(string) bool    { return true }
func (f *fake) ChecksWays(string) bool         { return false }

func (f *fake) Check(context.Context, storage.Round) func(storage.Way) error { return nil }

func (f *fake) Lacks(name string) bool { return name == "/login" }
