package peer

import (
	"context"
	"errors"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/peer/protocol"
)

// A root whose own mount of storage hangs cannot break off its calls. Once it has
// handed over, other goroutines take those flights to the new root.

const (
	// stuckAfter is how long a flight lasts before the root checks its mount.
	stuckAfter = time.Second
	// A mount has failed once it has not answered for idleSilence while nothing was
	// fetched, or else for busySilence: a check may queue behind the root's own reads.
	idleSilence = time.Second
	busySilence = 5 * time.Second
)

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
