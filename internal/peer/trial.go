package peer

import (
	"fmt"
	"math"
	"slices"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/topology"
)

// A reign is what a node knows of the latest root.
type reign struct {
	root, predecessor topology.Node
	began             time.Time
}

func (r *reign) follow(root topology.Node) (isNew bool) {
	if isNew = root != topology.None && root != r.root; isNew {
		*r = reign{root, r.root, time.Now()}
	}
	return isNew
}

// avoidIfStillReading is for a former root. Reads that fill its link can have it voted out before it hands over.
func (n *node) avoidIfStillReading() {
	if n.ctx.Err() == nil && !n.ledger.Leading() && len(n.root().Underway()) > 0 {
		n.askToBeAvoided()
	}
}

// watchReads has the root give way if ranks wait for a read that is stuck, on a mount that
// answers, until the node stops. It counts samples, so time for which it was paused is not held against it.
func (n *node) watchReads() {
	enough := max(int(n.spec.Patience()/8/stuckAfter), 3)
	var samples map[item.Key]int
	for n.awaitFetch(n.readBegan) {
		time.Sleep(stuckAfter)
		before := samples
		samples = map[item.Key]int{}
		for point, keys := range n.stuckReads() {
			if !n.checkMount(point, replyLimit) {
				continue // that is for watchStorage
			}
			most := 0
			for _, key := range keys {
				samples[key] = before[key] + 1
				most = max(most, samples[key])
			}
			since := time.Now().Add(-time.Duration(most) * stuckAfter)
			if n.tryAnother(point, since, slices.DeleteFunc(keys, func(key item.Key) bool { return samples[key] < enough })) {
				break
			}
		}
	}
}

// stuckReads returns the items that are stuck at storage while ranks wait for them, by their mounts.
func (n *node) stuckReads() map[string][]item.Key {
	stuck, reads := n.root().Stuck(), map[string][]item.Key{}
	if len(stuck) == 0 {
		return nil
	}
	var demanded []item.Key
	n.do(func() { demanded = n.core.Router.Demanded(math.MaxInt) })
	for _, key := range stuck {
		if slices.ContainsFunc(demanded, func(d item.Key) bool { return d.Kind == item.KindStart || d.Path == key.Path }) {
			for _, point := range n.root().MountPoints([]string{key.Path}) {
				reads[point] = append(reads[point], key)
			}
		}
	}
	return reads
}

// tryAnother reports whether it has handed over for one of keys, which are on the mount at point. The oldest has been stuck since then.
func (n *node) tryAnother(point string, since time.Time, keys []item.Key) bool {
	var now reign
	n.do(func() { now = n.reign })
	may := func() bool { return n.root().MayTryAnother(n.root().Underway(), time.Since(now.began)) }
	if len(keys) == 0 || !may() {
		return false
	}
	heir := n.findHeir(point, now.predecessor)
	if heir == topology.None || !may() || n.root().NoteTrial(time.Since(since)) != nil { // a last fetch may have begun meanwhile
		return false
	}
	n.handOver(heir, fmt.Sprintf("it is stuck on %v, which another node may be able to read", keys[0]))
	return true
}
