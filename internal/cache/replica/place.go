package replica

import (
	"slices"

	"kestrel.example/treecache/internal/cache/call"
	"kestrel.example/treecache/internal/cache/health"
	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/topology"
)

// A node is offered a later copy only after those before it have taken theirs. So it may
// step down, and placements that run at once never leave an item with none.

// trustedReboots is how often a node may reboot, before it gets only what no other has room for.
const trustedReboots = 1

// A refusal is a replica's lack of room for copies of one rank.
type refusal struct {
	node topology.Node
	rank rank
}

// A pass is one round of offers. It may wait for a busy replica or force room, and may leave out the nodes that keep rebooting.
// One is only for the nodes that have stepped back, whose room the job may need though their links are slow.
// The last for a new item with no fetch left loses another such, since a reader is likelier to come for the new one.
type pass struct{ patient, force, displace, trustedOnly, steppedBack bool }

// passes returns the rounds that a copy gets. Later copies go only to later replicas, so a first copy
// on a node that keeps rebooting has no second. If it is vital, another item's had better give way.
// Nothing gives way while a replica that is only busy has room.
func passes(o protocol.Offer) []pass {
	rank := rankOf(o)
	if rank < sole {
		return []pass{{}}
	}
	trustedOnly := rank == soleVital
	all := []pass{{trustedOnly: trustedOnly}}
	if o.Fresh {
		all = append(all, pass{trustedOnly: trustedOnly, patient: true})
	}
	if o.Fresh && o.Fits {
		all = append(all, pass{trustedOnly: trustedOnly, patient: true, steppedBack: true})
	}
	if all = append(all, pass{trustedOnly: trustedOnly, force: true}); trustedOnly {
		all = append(all, pass{}, pass{force: true})
	}
	if trustedOnly && o.Fresh {
		all = append(all, pass{force: true, displace: true})
	}
	return all
}

// place offers one copy to the replicas that are left, pass after pass, until one takes it.
func (k *Replica) place(o protocol.Offer, left []pass, done func(protocol.Placed)) {
	o.Patient, o.Force, o.Displace = left[0].patient, left[0].force, left[0].displace
	k.offer(o, left[0], func(p protocol.Placed) {
		if len(p.Holders) == 0 && len(left) > 1 {
			k.place(o, left[1:], done)
			return
		}
		p.Forced = p.Forced || o.Force
		done(p)
	})
}

func (k *Replica) offer(o protocol.Offer, round pass, done func(protocol.Placed)) {
	var node topology.Node
	switch o.Insist = len(o.Rest) == 0; {
	case !o.Insist:
		node, o.Rest = o.Rest[0], o.Rest[1:]
	case len(o.Reluctant) > 0 && !round.trustedOnly:
		node, o.Reluctant = o.Reluctant[0], o.Reluctant[1:]
	default:
		done(protocol.Placed{})
		return
	}
	reply := func(outcome call.Outcome, body []byte) {
		p := protocol.ReadPlaced(body, k.Topology.Nodes())
		switch {
		case outcome == call.Done:
			done(p)
			return
		case p.Reluctant:
			o.Reluctant = append(slices.Clip(o.Reluctant), node)
		case outcome == call.Refused && node != k.Self:
			k.full[refusal{node, rankOf(o)}] = o.Size
		case outcome == call.Lost && !k.Health.Doubts(node):
			k.noteDeclined(o.ID)
		}
		k.offer(o, round, done)
	}
	k.watch(node)
	switch least, full := k.full[refusal{node, rankOf(o)}]; {
	case slices.Contains(o.Busy, node) && !o.Patient && !o.Force:
		reply(call.Lost, nil)
	case node == k.Self:
		k.Offered(o, reply)
	case !k.isIn(round, node), full && o.Size >= least && o.Fresh && !o.Force:
		if k.Health.Verdict(node) == health.Slow {
			k.noteDeclined(o.ID)
		}
		k.offer(o, round, done)
	default:
		o.Reboots = k.Health.Reboots(node)
		k.Calls.Call(node, protocol.OpOffer, o.Encode(), reply)
		o.Reboots = 0
	}
}

// isIn reports whether a round of offers includes a peer. One with long round trips would hold up every placement.
func (k *Replica) isIn(round pass, node topology.Node) bool {
	if round.steppedBack {
		return k.Health.Shuns(node) && !k.Health.Doubts(node) && !k.Health.Congested(node)
	}
	return k.Health.Verdict(node) == health.Up
}

// Offered takes a copy of an item if there is room for it, and places the copies that follow.
func (k *Replica) Offered(o protocol.Offer, reply call.Reply) {
	if o.Reboots > trustedReboots {
		k.Distrust()
	}
	if o.Fresh && (o.Force || !o.Fits && k.room.isNearlyFull()) { // before any chunk gives way, since ranks that seek have yet to read most of each
		k.Cache.NoteCrowdedJob()
	}
	o.Reboots = 0
	switch {
	case k.distrusted && !o.Insist:
		reply(call.Refused, protocol.Placed{Reluctant: true}.Encode())
	case !k.Cache.Lists(o.ID) && (o.Fresh && !o.Patient && k.congested() || k.declines(o)):
		reply(call.Lost, nil)
	case !k.room.reserve(o):
		reply(call.Refused, nil)
	default:
		k.take(o, reply)
	}
}

// congested reports whether fresh copies had better go to the next replica. The root stops while too
// much is unkept, so no replica may hold up much more than its share of that. Each item waits at two.
func (k *Replica) congested() bool {
	share := int64(float64(MaxUnkept(k.Cache.Memory(), k.Topology.Nodes())) * k.Topology.Share(k.Self))
	return k.backlog > max(3*share, 2*item.MaxSealed)
}

// declines reports whether this node's link is too slow for o. Only its uplink may be, so what has found
// no other taker may queue, if at the pace of recent items it will come before the root gives up.
func (k *Replica) declines(o protocol.Offer) bool {
	return k.Health.Now() < k.declineUntil && (!o.Patient || !o.Fits || k.backlog+Weight(o.Size) > 8*int64(k.Source.Intake()))
}

// Decline has this node leave to others the copies that must cross its link, for a while.
func (k *Replica) Decline(period health.Beats) { k.declineUntil = k.Health.Now() + period }

// take fills the room that was reserved for o.
func (k *Replica) take(o protocol.Offer, reply call.Reply) {
	var weight int64
	if o.Fresh {
		weight = Weight(o.Size)
	}
	k.backlog += weight
	end := func(outcome call.Outcome, p protocol.Placed) {
		k.backlog -= weight
		reply(outcome, p.Encode())
	}
	if o.Copy > 0 {
		k.watch(o.Holder)
	}
	k.bring(o, func() {
		if !k.Cache.Lists(o.ID) {
			k.room.giveUp(o.ID)
			end(call.Lost, protocol.Placed{})
			return
		}
		k.room.secure(o, func(ok bool) {
			if ok {
				k.passOn(o, func(p protocol.Placed) { end(call.Done, p) })
			} else {
				end(call.Refused, protocol.Placed{})
			}
		})
	})
}

// bring calls done when o's item has come, or never will.
func (k *Replica) bring(o protocol.Offer, done func()) {
	switch arrived := func(error) { done() }; {
	case k.Cache.Lists(o.ID), o.Holder == k.Self:
		done()
	case o.Holder == topology.None:
		k.Source.Await(o.Key, protocol.Keeping, arrived)
	case o.Bypass != 0:
		k.Source.Find(o.ID, []topology.Node{o.Holder}, o.Bypass|protocol.Keeping, func(bool) { done() })
	case !o.Fresh || !k.Source.Join(o.ID, protocol.Keeping, arrived): // or it would cross the network twice
		k.Source.Find(o.ID, []topology.Node{o.Holder}, protocol.Keeping, func(bool) { done() })
	}
}

// passOn places the copies after the one that this node has taken.
func (k *Replica) passOn(o protocol.Offer, done func(protocol.Placed)) {
	isReader := slices.Contains(o.Readers, k.Self)
	for _, before := range k.Topology.Replicas(o.ID) { // one that comes back may take this node's place
		if before == k.Self || o.Copy > 0 && isReader {
			break
		}
		k.watch(before)
	}
	next := o
	next.Copy, next.Force, next.Displace = o.Copy+1, false, false
	if isReader && o.Bypass != 0 {
		next.Bypass = protocol.Keeping
	}
	if len(o.Readers) > 0 && !k.Leading {
		next.Rest = k.readerFirst(o)
	}
	if o.Holder != topology.None || !k.Leading { // the root's link is the busiest, so what it sends down a tree is drawn from there
		next.Holder = k.Self
	}
	end := func(p protocol.Placed) {
		k.noteShort(o.ID, len(p.Holders) == 0 && next.Copy < k.needed(o.Stake))
		p.Holders = slices.Insert(p.Holders, 0, k.Self)
		done(p)
	}
	if rankOf(next) == surplus && o.Stake != protocol.Irreplaceable {
		end(protocol.Placed{})
	} else {
		k.place(next, passes(next), end)
	}
}

// readerFirst returns o's remaining replicas, with its reader before them. A replica whose turn
// has passed stays out, since no node may get a later copy than one after it has.
func (k *Replica) readerFirst(o protocol.Offer) []topology.Node {
	reader := o.Readers[0]
	others := slices.DeleteFunc(slices.Clone(o.Rest), func(n topology.Node) bool { return n == reader })
	if reader == k.Self || len(others) == len(o.Rest) && slices.Contains(k.Topology.Replicas(o.ID), reader) {
		return o.Rest
	}
	return slices.Insert(others, 0, reader)
}

// needed returns how many copies an item should have.
func (k *Replica) needed(stake protocol.Stake) int { return min(len(ranks[stake]), k.Topology.Nodes()) }
