package node

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/protocol"
	"kestrel.example/treecache/internal/topology"
)

// A root whose cache or whose own mount of storage has failed still answers its
// peers, so no election would replace it. It therefore looks for a member that
// passes the checkup that it fails, and hands over. Trouble that all members
// share, such as an outage of storage itself, moves nothing.

const (
	// checkEvery paces the root's look at its flights, and an unwell node's checkups.
	checkEvery = 250 * time.Millisecond
	// stuckAfter is how long a flight lasts before the root checks its mount.
	stuckAfter = time.Second
	// A mount has failed once it has not answered for idleSilence while nothing was
	// fetched, or else for busySilence: a check may queue behind the root's own reads.
	idleSilence = time.Second
	busySilence = 5 * time.Second
	// checkupLimit is how long a member has to pass.
	checkupLimit = 500 * time.Millisecond
)

// fitness is what a node knows of its own trouble.
type fitness struct {
	// mountChecks keeps a hung mount from taking a thread for each checkup.
	mountChecks singleflight.Group
	// unwritable is set while the cache cannot be written.
	unwritable atomic.Pointer[ailment]

	mu       sync.Mutex // guards the fields below
	ailments int
	// rescue ends when flights should stop waiting for this node's mount.
	rescue     context.Context
	callRescue context.CancelFunc
}

// An ailment is a reason why this node should not be the root.
type ailment struct {
	cause error
	// points are the mounts that a better root must have in order.
	points []string
	// over is closed when the trouble is.
	over chan struct{}
	// shared says that every other member had it too, when last asked. One that
	// does not answer in time may only be busy.
	shared atomic.Bool
}

func (a *ailment) endsWithin(d time.Duration) bool {
	select {
	case <-a.over:
		return true
	case <-time.After(d):
		return false
	}
}

// cacheFailed keeps this node from fetching, and from the lead, until its cache
// can be written again.
func (n *node) cacheFailed(cause error) {
	a := &ailment{cause: cause, over: make(chan struct{})}
	if !n.fitness.unwritable.CompareAndSwap(nil, a) {
		return
	}
	n.rerouteAll() // takes fetches out of the root's queue
	go n.endure(a)
	go func() {
		time.Sleep(checkEvery) // time to hand over, since a disk may fail only some writes
		n.retry(n.checkCache)
		n.fitness.unwritable.Store(nil)
		close(a.over)
	}()
}

func (n *node) retry(check func() error) {
	for check() != nil && n.ctx.Err() == nil {
		time.Sleep(checkEvery)
	}
}

// awaitLead returns true once this node is the root, or false when it stops.
func (n *node) awaitLead() bool {
	for n.ctx.Err() == nil {
		_, changed := n.council.News()
		if n.council.Leading() {
			return true
		}
		select {
		case <-changed:
		case <-n.ctx.Done():
		}
	}
	return false
}

// watchStorage checks the mounts that the root's flights are stuck on.
func (n *node) watchStorage() {
	for n.awaitLead() {
		suspects := n.someFlights()
		time.Sleep(stuckAfter)
		var paths []string
		for _, f := range suspects {
			select {
			case <-f.done:
			default:
				if paths = append(paths, f.key.Path); f.key == item.Start {
					paths = append(paths, n.spec.Pins...)
				}
			}
		}
		for _, point := range n.root().MountPoints(paths) {
			n.checkMount(point)
		}
	}
}

// someFlights returns a sample of the flights that ranks wait for.
func (n *node) someFlights() (sample []*flight) {
	const enough = 64
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, f := range n.flights {
		if f.need&protocol.Demand != 0 {
			if sample = append(sample, f); len(sample) == enough {
				break
			}
		}
	}
	return sample
}

// checkMount returns once the storage at point answers.
func (n *node) checkMount(point string) {
	a := &ailment{cause: errors.New("its mount of " + point + " fails or hangs"), points: []string{point}, over: make(chan struct{})}
	go func() {
		defer close(a.over)
		n.retry(func() error { return n.root().CheckMounts(a.points) })
	}()
	for began := time.Now(); time.Since(began) < busySilence; {
		before := n.root().Status().Fetches
		if a.endsWithin(idleSilence) {
			return
		}
		if n.root().Status().Fetches == before {
			break
		}
	}
	n.endure(a)
}

// endure keeps the lead away from this node, if a member would do better, until a is over.
func (n *node) endure(a *ailment) {
	n.countAilment(1)
	defer n.countAilment(-1)
	warn := sync.OnceFunc(func() { warnOfHandOver(a.cause) })
	for {
		if !n.council.Leading() {
			if a.points != nil {
				n.fitness.rescueFlights()
			}
		} else if heir, ok := n.findHeir(a); ok {
			warn()
			n.council.HandOver(heir)
		}
		if a.endsWithin(checkEvery) || n.ctx.Err() != nil {
			return
		}
	}
}

func (n *node) countAilment(step int) {
	n.fitness.mu.Lock()
	defer n.fitness.mu.Unlock()
	n.fitness.ailments += step
	n.council.SetReluctant(n.fitness.ailments > 0)
}

func warnOfHandOver(cause error) { slog.Warn("handing the root to another node", "why", cause) }

// findHeir returns a member that does not share a, if a lasts.
func (n *node) findHeir(a *ailment) (heir topology.Node, ok bool) {
	members := n.otherMembers()
	heir, failed := n.firstToPass(members, checkupLimit, func(int) protocol.Checkup { return protocol.Checkup{Points: a.points} })
	a.shared.Store(failed == len(members))
	// When an outage ends, a member may hear from storage a moment sooner.
	return heir, heir != topology.None && (a.points == nil || !a.endsWithin(checkupLimit))
}

func (n *node) otherMembers() []topology.Node {
	news, _ := n.council.News()
	return slices.DeleteFunc(slices.Clone(news.Members), func(m topology.Node) bool { return m == n.self })
}

// onRescue calls fly if this node turns out to have a failed mount, and is the
// root no more, before stop is called. Stop reports whether it came first.
func (f *fitness) onRescue(fly func()) (stop func() bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.rescue == nil {
		f.rescue, f.callRescue = context.WithCancel(context.Background())
	}
	return context.AfterFunc(f.rescue, fly)
}

func (f *fitness) rescueFlights() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.rescue != nil {
		f.callRescue()
		f.rescue = nil
	}
}
