// Package agenda runs steps in the order in which ranks will need their results.
package agenda

import (
	"container/heap"
	"encoding/binary"
	"log/slog"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"kestrel.example/treecache/internal/sys/crash"
)

const (
	// maxSteps bounds the memory of the steps that wait.
	maxSteps = 1 << 15
	// longestPlace bounds a place's memory. Deeper steps come in no special order.
	longestPlace = 256
)

// A Place says when ranks will get to a step. Places sort as strings, so those
// made with Then run depth first, as imports and libraries are loaded.
type Place string

// Later is the place of what was known before ranks did anything.
const Later Place = "\xff\xff\xff\xff"

// Then returns the place of the ith step within p.
func (p Place) Then(i int) Place {
	if len(p) >= longestPlace {
		return p
	}
	return p + Place([]byte{byte(i >> 16), byte(i >> 8), byte(i)})
}

// An Agenda is safe for concurrent use.
type Agenda struct {
	workers int
	uses    atomic.Uint32

	mu      sync.Mutex // guards the fields below
	steps   steps
	running int
}

// New returns an Agenda that runs at most so many steps at a time.
func New(workers int) *Agenda { return &Agenda{workers: workers} }

// Now returns the place of what follows from a rank's latest move. It comes before
// all that follows from earlier ones, since that is where ranks are.
func (a *Agenda) Now() Place { return Place(binary.BigEndian.AppendUint32(nil, ^a.uses.Add(1))) }

// Next returns a place after all that it has returned before, and before Later.
func (a *Agenda) Next() Place { return Place(binary.BigEndian.AppendUint32(nil, a.uses.Add(1))) }

// Add has do called in its turn, unless very many steps wait. It does not wait itself.
func (a *Agenda) Add(at Place, do func()) { a.add(at, do) }

// Go is Add for a step for which the caller will wait.
func (a *Agenda) Go(group *sync.WaitGroup, at Place, do func()) {
	group.Add(1)
	if !a.add(at, func() { defer group.Done(); do() }) {
		group.Done()
	}
}

func (a *Agenda) add(at Place, do func()) (added bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.steps) >= maxSteps {
		return false
	}
	heap.Push(&a.steps, step{at, do})
	if a.running < a.workers {
		a.running++
		go a.work()
	}
	return true
}

func (a *Agenda) work() {
	a.mu.Lock()
	defer a.mu.Unlock()
	for len(a.steps) > 0 {
		next := heap.Pop(&a.steps).(step)
		a.mu.Unlock()
		next.run()
		a.mu.Lock()
	}
	a.running--
}

type step struct {
	at Place
	do func()
}

func (s step) run() {
	defer Contain()
	s.do()
}

// Contain is deferred by a guess, so that a panic ends only that. The process serves the node's mount.
func Contain() {
	if crash.IsWatched() {
		return
	}
	if cause := recover(); cause != nil {
		reported.Do(func() {
			slog.Error("a guess at what ranks will read was given up", "panic", cause, "stack", string(debug.Stack()))
		})
	}
}

// reported keeps a mistake that every lookup meets from filling the log.
var reported sync.Once

// steps is a heap with the earliest on top.
type steps []step

func (s steps) Len() int           { return len(s) }
func (s steps) Less(i, j int) bool { return s[i].at < s[j].at }
func (s steps) Swap(i, j int)      { s[i], s[j] = s[j], s[i] }
func (s *steps) Push(x any)        { *s = append(*s, x.(step)) }

func (s *steps) Pop() any {
	last := &(*s)[len(*s)-1]
	x := *last
	*s, *last = (*s)[:len(*s)-1], step{}
	return x
}
