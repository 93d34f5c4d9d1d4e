package cache

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"kestrel.example/treecache/internal/cache/call"
	"kestrel.example/treecache/internal/cache/health"
	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/sys/timed"
	"kestrel.example/treecache/internal/topology"
)

// A bad root still answers its peers, so no election would replace it. And it cannot judge itself, since storage, or
// every node, may be as slow. So there is one rule: while ranks wait, a rival tries the very step that holds the root
// up, and takes the lead only if it makes much more progress. This file has the steps at storage. Any node
// can be held up by the other two, its link (slowlink.go) and its CPU (starved.go).

const (
	// muchFaster is by how much. Others have to take over a node's work, which costs too.
	muchFaster = 2.5
	// sampleEvery is how often the root looks at what ranks wait for. Waits are counted in samples, so
	// time for which it was paused is not held against it.
	sampleEvery = time.Duration(health.Doubt) * health.Beat / 4
	// stuckSamples is for how many a call is stuck, at least, before it is hedged.
	stuckSamples = 5
	// stuckAfter is how long ranks wait before the root checks its mount, and how long that has to answer.
	stuckAfter = 2 * sampleEvery
	// checkupLimit is how long a rival's mount may take to answer, before storage is taken to be slow for all.
	checkupLimit = sampleEvery
	// replyLimit is how long any answer may queue behind the root's own reads, on its link or in its client.
	replyLimit = 4 * stuckAfter
	// checkupsAtOnce is how many voters are tried at a time.
	checkupsAtOnce = 4
)

// outdoes reports whether a rival's rate is reason to give way.
func outdoes(theirs, own float64) bool { return theirs >= muchFaster*own }

// giveWay has the job do without this node for a while. If it is the root, successor takes the lead.
func (n *node) giveWay(successor topology.Node, why string) {
	if n.ledger.Leading() && successor != topology.None {
		slog.Warn("handing the root to another node", "to", successor, "why", why)
		n.ledger.Transfer(successor)
	} else {
		slog.Warn("other nodes will avoid this one", "why", why)
	}
	n.askToBeAvoided() // the reads that a root has begun go on, and may be filling its link
}

// askToBeAvoided has this node stop being a parent or a replica for a while.
func (n *node) askToBeAvoided() {
	n.do(func() { n.core.Replica.Decline(health.ShunFor) })
	for _, node := range n.peers() {
		n.post(node, protocol.OpSlow, nil)
	}
}

// shun avoids a node that has asked for that. It does not wait.
func (n *node) shun(peer topology.Node) {
	shun := func() { n.do(func() { n.core.Health.Shun(peer) }) }
	if n.spec.Readers < 2 || !n.ledger.Leading() {
		shun()
		return
	}
	go func() {
		n.root().Relieve(int(peer))
		shun()
	}()
}

// peers returns the nodes that this one has links with.
func (n *node) peers() (peers []topology.Node) {
	n.do(func() { peers = slices.AppendSeq(slices.Collect(maps.Keys(n.accepted)), maps.Keys(n.dialled)) })
	slices.Sort(peers)
	return slices.DeleteFunc(slices.Compact(peers), protocol.IsLocal)
}

// avoidIfStillReading is for a former root. Reads that fill its link can have it voted out before it hands over.
func (n *node) avoidIfStillReading() {
	if n.ctx.Err() == nil && !n.ledger.Leading() && len(n.root().Underway()) > 0 {
		n.askToBeAvoided()
	}
}

// A mark is how much storage had delivered to this node at some time. An answer with no content counts as a byte.
type mark struct {
	delivered int64
	at        time.Time
}

func (n *node) mark() mark {
	s := n.root().Status()
	return mark{s.Bytes + s.Fetches, time.Now()}
}

func (m mark) since(from mark) protocol.Progress {
	return protocol.Progress{Done: m.delivered - from.delivered, Took: m.at.Sub(from.at)}
}

// loses reports whether the root has lost a race that a rival has just finished, for a step that it has been on since
// from. When an outage ends, the rival may be a moment sooner. A root that delivers much else is only busy, and gets longer.
func (n *node) loses(from mark, theirs protocol.Progress, finished func() bool) bool {
	time.Sleep(time.Duration((muchFaster - 1) * float64(theirs.Took)))
	for range replyLimit / sampleEvery {
		if time.Sleep(sampleEvery); finished() || !n.ledger.Leading() {
			return false
		}
		if outdoes(theirs.Rate(), n.mark().since(from).Rate()) {
			break
		}
	}
	return true
}

// waits says of some items for how long each has been in every sample, and from when.
type waits map[item.Key]wait

type wait struct {
	lasted time.Duration
	from   mark
}

// next does not count a sample against the items that are excused.
func (w waits) next(sample []item.Key, now mark, excused func(item.Key) bool) waits {
	next := make(waits, len(sample))
	for _, key := range sample {
		next[key] = wait{from: now}
		if before, ok := w[key]; ok && excused(key) {
			next[key] = before
		} else if ok {
			next[key] = wait{before.lasted + sampleEvery, before.from}
		}
	}
	return next
}

func noExcuse(item.Key) bool { return false }

// errOrphaned ends the process. Nothing else ends a call that hangs, or frees those that wait for it. Its successor inherits the cache and the ledger.
var errOrphaned = errors.New("its calls hang in a mount of storage that has been replaced")

// watchStorage has the root race for what ranks wait for at storage, until the node stops or must end.
func (n *node) watchStorage() error {
	var demanded, stuck, orphans waits
	var h hedger
	for n.awaitFetch() {
		time.Sleep(sampleEvery)
		keys, now := rootCache{n}.Demanded(), n.mark()
		demanded, orphans = demanded.next(keys, now, noExcuse), orphans.next(n.root().Orphans(), now, noExcuse)
		for _, w := range orphans {
			if w.lasted >= replyLimit && len(demanded) > 0 {
				return errOrphaned
			}
		}
		if !n.spec.ManyMachines() {
			continue
		}
		stuck = stuck.next(append(n.root().Stuck(), n.root().PutOff()...), now, func(key item.Key) bool {
			return slices.ContainsFunc(n.root().MountPoints([]string{key.Path}), h.mounts.isRacing)
		})
		h.flow.sample(now)
		n.hedge(&h, demanded, stuck)
		var paths []string
		for key, w := range demanded {
			if w.lasted >= stuckAfter {
				if paths = append(paths, key.Path); key.Kind == item.KindStart {
					paths = append(paths, n.spec.Pins...)
				}
			}
		}
		for _, point := range n.root().MountPoints(paths) {
			h.mounts.begin(point, func() { n.raceForMount(&h.mounts, point) })
		}
	}
	return nil
}

// awaitFetch reports true once this node has a fetch under way, or false once it stops.
func (n *node) awaitFetch() bool {
	for busy := false; n.ctx.Err() == nil; {
		if n.do(func() { busy = len(n.interrupts) > 0 }); busy {
			return true
		}
		select {
		case <-n.fetchBegan:
		case <-n.ctx.Done():
		}
	}
	return false
}

// raceForMount returns once the storage at point answers a stat. That is no fetch, so rivals may try it again and again.
func (n *node) raceForMount(races *mountRaces, point string) {
	answered, answer := context.WithCancel(n.ctx)
	go func() {
		defer answer()
		for n.root().CheckMount(point) != nil && n.ctx.Err() == nil {
			time.Sleep(checkupLimit / 2)
		}
	}()
	from, finished := n.mark(), func() bool { return answered.Err() != nil }
	if timed.Wait(answered.Done(), stuckAfter) {
		return
	}
	races.addLate(1, n.ledger.SetEligible)
	defer races.addLate(-1, n.ledger.SetEligible)
	for anyHasIt := !n.root().Lacks(point); !finished(); {
		began, rival := time.Now(), n.findRival(point)
		if time.Since(began) >= replyLimit {
			n.undecided.Store(point, time.Now().Add(3*replyLimit)) // long enough for the next round, and a handover
		}
		switch anyHasIt = anyHasIt || rival.node != topology.None; {
		case !anyHasIt:
			return // it may be the planner's alone, and would never come
		case rival.node == topology.None:
			time.Sleep(sampleEvery)
		case n.loses(from, protocol.Progress{Took: rival.took}, finished):
			n.giveWay(rival.node, "its mount of "+point+" fails or hangs")
		}
	}
}

// isUndecided reports whether a stall keeps rivals from showing that key's mount fails on this root alone.
func (n *node) isUndecided(key item.Key) bool {
	until, ok := n.undecided.Load(n.root().MountOf(key.Path))
	return ok && time.Now().Before(until.(time.Time))
}

// A hedger paces a root's races. One for a read costs a fetch.
type hedger struct {
	mounts mountRaces
	flow   flow
	// next is when another read may be hedged.
	next time.Time
	// tried are the latest rivals, whose clients may be as bad.
	tried []topology.Node
	// unused holds the keys of hedges that were surely served nothing. Their grants are good for the next.
	unused sync.Map
}

// hedge starts a race for the read that has been stuck for longest, if one is due.
func (n *node) hedge(h *hedger, demanded, stuck waits) {
	if time.Now().Before(h.next) || len(stuck) == 0 {
		return
	}
	awaited, held := map[string]bool{}, false
	for key := range demanded {
		awaited[key.Path], held = true, held || key.Kind == item.KindStart
	}
	hasDeadline := n.root().HasStarted()
	var oldest item.Key
	var points []string
	least := max(n.spec.Patience()/10, stuckSamples*sampleEvery) // on top of the sample that shows it stuck
	for key, w := range stuck {
		_, hasGrant := h.unused.Load(key)
		var waited time.Duration
		if hasDeadline {
			waited = demanded[key].lasted
		}
		isDue := w.lasted >= least && h.flow.justifiesHedge(w.lasted, waited, n.spec.Patience())
		if isDue && (held || awaited[key.Path]) && (hasGrant || n.root().MayHedge(key, demanded[key].lasted)) {
			if on := n.root().MountPoints([]string{key.Path}); len(on) > 0 && !h.mounts.isRacing(on[0]) {
				oldest, points, least = key, on, w.lasted+1
			}
		}
	}
	ended := func() bool { return !slices.Contains(append(n.root().Underway(), n.root().PutOff()...), oldest) }
	if len(points) == 0 || ended() {
		return
	}
	finished, stop := n.root().Watch(oldest) // a call that ends in failure has lost too
	rival := n.findRival(points[0], h.tried...)
	if rival.node == topology.None || ended() || rival.explains(stuck[oldest].lasted) {
		stop()
		h.tried = nil
		return
	}
	h.next, h.tried = time.Now().Add(n.spec.Patience()/8), append(h.tried, rival.node)
	go func() { // since the rival may hang too
		defer stop()
		theirs := n.sendHedge(h, rival, oldest, demanded[oldest].lasted)
		h.flow.noteRace(theirs)
		if theirs.Done != 0 && n.loses(stuck[oldest].from, theirs, finished) {
			n.giveWay(rival.node, fmt.Sprintf("it is stuck on %v, which took that node %v", oldest, theirs.Took.Round(time.Millisecond)))
		}
	}()
}

// sendHedge has a rival read an item for which a rank has waited so long. It returns no progress if that fails.
func (n *node) sendHedge(h *hedger, to rival, key item.Key, waited time.Duration) (theirs protocol.Progress) {
	var err error
	_, granted := h.unused.LoadAndDelete(key)
	if !granted {
		if granted, err = n.root().GrantHedge(n.ctx, key, waited); err != nil {
			return theirs
		}
	}
	slog.Info("another node tries a read that the root is stuck on", "node", to.node, "item", key)
	reply, _ := n.callOnce(to.node, protocol.OpHedge, protocol.Hedge{Key: key, Granted: granted}.Encode())
	if theirs, err = protocol.ReadProgress(reply); err != nil { // as for no reply
		return protocol.Progress{}
	}
	if granted && theirs.Done == 0 {
		h.unused.Store(key, nil)
	}
	return theirs
}

// A rival is a voter whose mount has answered, and how long that took.
type rival struct {
	node topology.Node
	took time.Duration
}

// explains reports whether storage is so slow for r too, that one call may take that long with nothing amiss.
func (r rival) explains(wait time.Duration) bool {
	return r.took > checkupLimit && !outdoes(wait.Seconds(), r.took.Seconds())
}

// some shuffles nodes, and returns the first few.
func some(nodes []topology.Node, most int) []topology.Node {
	rand.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	return nodes[:min(len(nodes), most)]
}

// findRival returns the first of a few voters whose mount at point answers. It finds topology.None unless this node is the root.
func (n *node) findRival(point string, except ...topology.Node) rival {
	nodes := some(slices.DeleteFunc(n.ledger.Successors(), func(v topology.Node) bool {
		sharesClient := n.spec.ManyMachines() && n.spec.Nodes[v].Host == n.spec.Nodes[n.self].Host
		return sharesClient || slices.Contains(except, v)
	}), checkupsAtOnce)
	ctx, cancel := context.WithTimeout(n.ctx, replyLimit)
	defer cancel()
	began, passed := time.Now(), make(chan rival, len(nodes))
	for _, node := range nodes {
		go func() {
			_, outcome := n.call(ctx, node, protocol.OpCheckup, []byte(point))
			if outcome != call.Done {
				node = topology.None
			}
			passed <- rival{node, time.Since(began)}
		}()
	}
	for range nodes {
		if first := <-passed; first.node != topology.None {
			return first
		}
	}
	return rival{node: topology.None}
}
