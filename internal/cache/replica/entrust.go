package replica

import (
	"slices"

	"kestrel.example/treecache/internal/cache/call"
	"kestrel.example/treecache/internal/cache/health"
	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/topology"
)

// entrustFor is how long the root waits for a replica before it keeps an item itself.
const entrustFor = 10 * health.Doubt

// crowdedFor is how long a job that has room counts as crowded, after an item has had to force its way in.
const crowdedFor = 3 * health.Doubt

// Terms say how a new item is to be kept.
type Terms struct {
	protocol.Worth
	// Direct says that no node will ask for the item soon, so that it need not follow its tree.
	Direct bool
	// JobFetched is how many bytes the job has fetched, if other nodes entrust some of them.
	JobFetched int64
	// These are as in protocol.Offer.
	Readers []topology.Node
	Bypass  protocol.Need
}

type trust struct {
	offer protocol.Offer
	ends  health.Beats
	done  func()
}

// Entrust has an item that the root has just fetched kept, and then calls done. Until
// then the root must shield its own copy.
func (k *Replica) Entrust(key item.Key, size int, terms Terms, done func()) {
	id := k.Topology.ID(key)
	t := &trust{ends: k.Health.Now() + entrustFor, done: done}
	t.offer = protocol.Offer{ID: id, Key: key, Size: size, Worth: terms.Worth, Piece: key.Kind == item.KindPiece, Fresh: true, Rest: k.Topology.Replicas(id), Holder: topology.None}
	if t.offer.Readers, t.offer.Bypass = terms.Readers, terms.Bypass; len(terms.Readers) > 0 {
		k.readers.Add(id, terms.Readers)
		// Only the root knows of a reader's copy, so it should not have the other.
		if t.offer.Rest[0] == k.Self {
			t.offer.Rest = t.offer.Rest[1:]
		}
	}
	if terms.Direct || terms.Bypass != 0 {
		t.offer.Holder = k.Self
	}
	k.fetched = max(k.fetched+int64(size), terms.JobFetched)
	t.offer.Fits = k.fetched < k.jobKeepable()/6*5
	k.entrusted.Push(t, t)
	k.entrust(t, 0)
}

// Roomy reports whether the job has room for two copies of all that this root has fetched.
func (k *Replica) Roomy() bool { return 2*k.fetched < k.jobKeepable() }

func (k *Replica) jobKeepable() int64 {
	return int64(float64(k.Cache.Keepable()) / k.Topology.Share(k.Self))
}

// Readers returns the nodes other than its replicas that this root knows to have a copy of an item.
func (k *Replica) Readers(id item.ID) []topology.Node {
	readers, _ := k.readers.Peek(id)
	return readers
}

func (k *Replica) entrust(t *trust, lost int) {
	for len(t.offer.Rest) > 0 && k.Health.Doubts(t.offer.Rest[0]) && k.Health.Verdict(t.offer.Rest[0]) != health.Up {
		t.offer.Rest = t.offer.Rest[1:]
	}
	if len(t.offer.Rest) == 0 {
		k.settle(t, false)
		return
	}
	if lost == 1 {
		k.expectAll(t.offer.Rest)
	}
	m := protocol.Keep(t.offer)
	path := k.roundBusyProxy(m, k.path(m))
	if len(path) == 1 {
		m.Busy = k.busyReplicas(t.offer)
	}
	k.unconfirmed[path[0]] += m.Size
	k.forward(m, path, func(o call.Outcome, body []byte) {
		k.unconfirmed[path[0]] -= m.Size
		if protocol.ReadPlaced(body, k.Topology.Nodes()).Forced {
			k.Crowded, k.crowdedUntil = true, k.Health.Now()+crowdedFor
		}
		if o == call.Lost && k.entrusted.Get(t) != nil {
			t.offer.Rest = t.offer.Rest[1:]
			k.entrust(t, lost+1)
		} else {
			k.settle(t, o == call.Done)
		}
	})
}

// expectAll is for the replicas after one that is lost. They are its neighbours, so they may be lost too, and their silences should overlap.
func (k *Replica) expectAll(replicas []topology.Node) {
	for _, replica := range replicas {
		if replica != k.Self {
			k.Health.Expect(replica)
		}
	}
}

// hasExpired reports whether the root should keep t's item itself. A copy can wait long behind what ranks wait for. If that
// would cost another item its only copy in a job that has room, it gets thrice the time, as long as others are being confirmed.
func (k *Replica) hasExpired(t *trust) bool {
	now := k.Health.Now()
	if t.offer.Fits && now < k.confirmedAt+health.Doubt && !k.room.fits(t.offer.Size, sole) {
		return now >= t.ends+2*entrustFor
	}
	return now >= t.ends
}

// settle ends a trust. The root keeps what no replica has taken: it is a member of the
// ledger, and later roots look among those too.
func (k *Replica) settle(t *trust, kept bool) {
	if k.entrusted.Get(t) == nil {
		return
	}
	k.entrusted.Delete(t)
	if kept {
		k.confirmedAt = k.Health.Now()
		t.done()
		return
	}
	o := t.offer
	o.Fresh, o.Force, o.Insist, o.Rest, o.Holder = false, true, true, nil, k.Self
	k.Offered(o, func(call.Outcome, []byte) { t.done() })
}

// path returns the nodes by which m goes from the root to its replica, so that the root needs no link
// to each. An item that others will read follows its tree, where it is usually on its way already.
func (k *Replica) path(m protocol.Keep) []topology.Node {
	replica := m.Rest[0]
	if m.Holder == topology.None {
		return k.Topology.Path(replica, k.Topology.TreeOf(m.Key))
	}
	proxy := k.Topology.Deputy(m.Holder, m.ID)
	switch {
	case m.Holder == k.Self && !k.Leading: // it has read the item for the root, and has few links
		proxy = k.Topology.Proxy(m.Holder, m.ID)
	case proxy == topology.None && m.Bypass != 0 && len(m.Readers) == 0: // ranks are running, and links to all replicas would leave the trees too little of the root's uplink
		proxy = k.Topology.Across(m.Holder, m.ID)
	}
	if proxy != topology.None && proxy != replica {
		return []topology.Node{proxy, replica}
	}
	return []topology.Node{replica}
}

// Keep takes a request that is on its way to a replica.
func (k *Replica) Keep(m protocol.Keep, reply call.Reply) {
	path := k.path(m)
	path = path[slices.Index(path, k.Self)+1:]
	switch {
	case len(path) > 0 && m.Holder != topology.None:
		k.Source.Find(m.ID, []topology.Node{m.Holder}, m.Bypass|protocol.Keeping, func(found bool) {
			if found {
				m.Holder = k.Self
			}
			k.forward(m, path, reply)
		})
		return
	case len(path) > 1: // so the item follows m down, and need not wait for a request to climb back
		k.Source.Await(m.Key, protocol.Keeping, func(error) {})
	}
	k.forward(m, path, reply)
}

// forward passes m along path, and steps over nodes that are unwell.
func (k *Replica) forward(m protocol.Keep, path []topology.Node, reply call.Reply) {
	if m.Rest[0] == k.Self {
		o := protocol.Offer(m)
		k.place(o, passes(o), func(p protocol.Placed) { reply(call.If(len(p.Holders) > 0), p.Encode()) })
		return
	}
	at := slices.IndexFunc(path, func(node topology.Node) bool { return node != k.Self && k.Health.Verdict(node) == health.Up })
	if at < 0 {
		reply(call.Lost, nil)
		return
	}
	k.Calls.Call(path[at], protocol.OpKeep, m.Encode(), func(o call.Outcome, body []byte) {
		if o == call.Lost && k.Health.Verdict(path[at]) != health.Up { // and not a node beyond it
			k.forward(m, path[at+1:], reply)
		} else {
			reply(o, body)
		}
	})
}

// MaxUnkept returns how much a root with so much memory may hold that no replica has yet, by
// Weight. Its own ranks need no link, and would otherwise run so far ahead that replicas'
// copies fell due before other ranks came to them, and went first.
// Less than that paces a stream, since a chunk takes a third of a second to be kept while links are
// full. A large job's replicas are more hops away, so it takes more.
func MaxUnkept(memory int64, nodes int) int64 {
	const largeJob, forRanks = 100, 256 << 20
	most := min(max(memory/8, (memory-forRanks)*5/8), 128<<20)
	if nodes > largeJob {
		most += most / 2
	}
	return max(most, item.MaxSealed)
}

// Weight is an item's size, or enough to bound how many tiny ones wait for replicas.
func Weight(size int) int64 { return int64(max(size, 16<<10)) }
