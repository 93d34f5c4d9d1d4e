package plan

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/plan/agenda"
	"kestrel.example/treecache/internal/plan/trace"
	"kestrel.example/treecache/internal/view"
)

// A virtual machine may have to get each page from its host at the first touch, which costs more than all the rest
// of a fill. There a long replay drops the large files that every rank has passed, so that later steps use their
// pages again. That is a loss if ranks come back for one. Then it stops, brings the files back ahead of them, and
// tells the next launch to keep them. See journal/later-launch.md.

const (
	// leastRecycled is the fewest bytes in a trace that is worth it.
	leastRecycled = 1 << 30
	// leastDropped keeps the many small files, which hold few pages and are slow to bring back.
	leastDropped = 2 * view.KernelRead
	// A store is dear if a MiB takes over dearStore of a core, three times the usual. Memory is once dearBytes more were dear than were not.
	dearStore, dearBytes = 1500 * time.Microsecond, 32 << 20
	// A rank has left a step once it has gone through the next gatesBehind in order.
	gatesBehind = 2
	// mostFollowed is how many threads' ways are followed.
	mostFollowed = 4096
	// stepsRestored is how many steps come back for each that ranks come back to.
	stepsRestored = 8
)

// A PageCache is the kernel's, for the mount. No method waits, and each is only advice.
type PageCache interface {
	ReadAhead(path string, off, length int64)
	// Drop leaves pages that are mapped.
	Drop(path string, off, length int64)
}

// A touchMeter finds out whether fresh memory is dear. It never changes its mind, since recycling makes stores cheap.
type touchMeter struct{ excess atomic.Int64 }

func (m *touchMeter) dear() bool { return m.excess.Load() >= dearBytes }

func (m *touchMeter) note(bytes int64, took time.Duration) {
	if took > dearStore*time.Duration(bytes)>>20 {
		m.excess.Add(bytes)
	} else if excess := m.excess.Load(); excess < dearBytes {
		m.excess.CompareAndSwap(excess, max(excess-bytes, 0))
	}
}

// store is b.Store. It counts the thread's own time, since ranks keep taking its core.
func (m *touchMeter) store(b view.Blank, content []byte, off int64) {
	if len(content) < leastDropped || m.dear() {
		b.Store(content, off)
		return
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	before := threadTime()
	b.Store(content, off)
	m.note(int64(len(content)), threadTime()-before)
}

func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // never fails
	return time.Duration(t.Nano())
}

// A recycler drops a replay's files behind the ranks. A nil recycler keeps them.
type recycler struct {
	*replay

	mu sync.Mutex // guards the fields below
	// ways holds each thread's latest gate, and how many it has come through in order.
	ways map[uint32]way
	// awaited counts the ranks that have yet to leave each step, once one has.
	awaited map[int]int
	// dropped holds the files of each step that are out of the page cache, and stepOf the step of each.
	dropped map[int][]*file
	stepOf  map[name]int
	// room is how many more bytes may go. With more, ranks that came back could use up their fetches.
	room    int64
	stopped bool
}

type way struct{ gate, inOrder int }

func newRecycler(r *replay) *recycler {
	var all cost
	for _, s := range r.steps {
		c := r.costOf(s)
		all = cost{all.live + c.live, all.saved + c.saved}
	}
	if r.plan.Pages == nil || all.live+all.saved < leastRecycled || slices.ContainsFunc(r.Uses, func(u trace.Use) bool { return u.Reread }) {
		return nil
	}
	return &recycler{
		replay: r, ways: map[uint32]way{}, awaited: map[int]int{}, dropped: map[int][]*file{}, stepOf: map[name]int{},
		room: r.plan.Keepable / 2,
	}
}

// atGate notes that a rank has come to a step's gate.
func (c *recycler) atGate(ctx context.Context, gate int) {
	if c == nil || !c.plan.touch.dear() || c.steps[len(c.steps)-1].isReady() { // after which no page is needed
		return
	}
	thread, _ := ctx.Value(view.ThreadKey{}).(uint32)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stopped || len(c.ways) >= mostFollowed {
		return
	}
	view.AskAgain(ctx) // or the kernel would let the other ranks through unseen
	was, known := c.ways[thread]
	now := way{gate: gate}
	switch {
	case known && was.gate == gate:
		return
	case known && was.gate == gate-1:
		now.inOrder = was.inOrder + 1
	}
	if c.ways[thread] = now; now.inOrder >= gatesBehind {
		c.leave(gate - gatesBehind)
	}
}

// leave notes that one more rank has left a step. The caller holds c.mu.
func (c *recycler) leave(i int) {
	if _, begun := c.awaited[i]; !begun {
		c.awaited[i] = c.plan.Ranks()
	}
	if c.awaited[i]--; c.awaited[i] != 0 || !c.steps[i].isReady() {
		return
	}
	for _, l := range c.steps[i].loads {
		f, size := l.file, l.file.Entry().Size
		if f.dir.software && f.unmapped.Load() && size >= leastDropped && size <= c.room && l.ranges[0].Length >= size {
			c.room -= size
			c.dropped[i], c.stepOf[name{f.dir, f.name}] = append(c.dropped[i], f), i
			c.plan.Pages.Drop(f.path(), 0, view.RoundToPage(size))
		}
	}
}

// atRead notes that a rank has not found some of f in the page cache.
func (c *recycler) atRead(f *file) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	first, wasDropped := c.stepOf[name{f.dir, f.name}]
	if !wasDropped {
		return
	}
	c.stopped = true
	c.plan.Recorder.Reread(f.dir.record(f.name))
	for i := first; i < first+stepsRestored; i++ {
		if files := c.dropped[i]; files != nil {
			delete(c.dropped, i)
			at := agenda.Later.Then(i)
			c.live.Add(at, func() { c.restore(at, files) })
		}
	}
}

// restore has the kernel read files again, since ranks can reach them and so no store may.
// It leaves the start of the first, whose request then shows how far ranks have come.
func (c *recycler) restore(at agenda.Place, files []*file) {
	p, off, sent := c.plan, int64(view.KernelRead), 0
	var chunks sync.WaitGroup
	for _, f := range files {
		for size := f.Entry().Size; off < size; sent++ {
			from, length := off, min(item.ChunkSize-off%item.ChunkSize, size-off)
			p.pipes[item.Ahead].fetching.Go(&chunks, at.Then(sent), func() {
				if f.Await(p.ahead, from, length) == nil {
					p.Pages.ReadAhead(f.path(), from, length)
				}
			})
			off += length
		}
		off = 0
	}
	chunks.Wait()
}
