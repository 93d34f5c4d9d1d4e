package cache

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"kestrel.example/treecache/internal/cache/health"
	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/topology"
)

// A process that is throttled, or swapping, runs in fits and starts, and each request to it waits for the next.
// Every node may have the same quota, which shows only under load. So this one and a rival both spin for a moment.

const (
	// nap is the sleep by which stalls are found. One that ends two naps late is more than a busy machine's usual delay.
	nap = health.Beat / 5
	// spinFor spans several periods of a CPU quota.
	spinFor = 4 * health.Beat
)

// watchCPU has this node give way whenever it delivers items on much less CPU than a rival can get, until it stops.
func (n *node) watchCPU() {
	for avoided := false; n.ctx.Err() == nil; {
		if !avoided {
			select {
			case <-n.working:
			case <-n.ctx.Done():
				return
			}
		}
		// One pause fills only one of these.
		if avoided = false; !stalls(health.Beat) || !stalls(spinFor) || !stalls(spinFor) {
			time.Sleep(sampleEvery)
			continue
		}
		if avoided = n.raceForCPU(); !avoided {
			time.Sleep(replyLimit)
		} else if time.Sleep(replyLimit); !n.ledger.Leading() {
			time.Sleep(health.ShunFor.Duration() - 2*replyLimit) // so that it has looked again before its children come back
		}
	}
}

// stalls reports whether this process stands still for most of a period.
func stalls(period time.Duration) bool {
	var lost time.Duration
	began := time.Now()
	for now := began; now.Sub(began) < period; now = time.Now() {
		time.Sleep(nap)
		if late := time.Since(now) - nap; late >= 2*nap {
			lost += late
		}
	}
	return 2*lost > time.Since(began)
}

// raceForCPU reports whether this node has given way.
func (n *node) raceForCPU() bool {
	rivals := n.ledger.Successors()
	if view, _ := n.ledger.View(); view.Leader != n.self {
		rivals = slices.DeleteFunc(n.peers(), func(p topology.Node) bool { return p == view.Leader })
	}
	rivals = some(rivals, 2)
	ctx, cancel := context.WithTimeout(n.ctx, replyLimit)
	defer cancel()
	results := make(chan peerRate, len(rivals))
	for _, rival := range rivals {
		go func() {
			reply, _ := n.call(ctx, rival, protocol.OpSpin, nil)
			theirs, _ := protocol.ReadProgress(reply) // which is none if the call has failed
			results <- peerRate{rival, coresOf(theirs)}
		}()
	}
	own := coresOf(n.spin())
	for range rivals {
		if theirs := <-results; outdoes(theirs.rate, own) {
			n.giveWay(theirs.node, fmt.Sprintf("it gets %.0f%% of a core, and node %d gets %.0f%%", 100*own, theirs.node, 100*theirs.rate))
			return true
		}
	}
	return false
}

// spin returns how much CPU this process gets while one thread wants all that it can have. More than a core counts as one.
func (n *node) spin() protocol.Progress {
	got, _, _ := n.shared.Do("spin", func() (any, error) {
		began, before := time.Now(), cpuTime()
		got := protocol.Progress{}
		for got.Took < spinFor {
			got.Took = time.Since(began)
			got.Done = int64(min(cpuTime()-before, got.Took))
		}
		return got, nil
	})
	return got.(protocol.Progress)
}

func coresOf(cpu protocol.Progress) float64 { return cpu.Rate() / float64(time.Second) }

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // cannot fail for this process
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
