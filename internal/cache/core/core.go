// Package core joins a node's state machines: health judges peers, route brings items,
// and keep holds on to them. It has no clock, goroutine or I/O, so the same code runs
// under the real driver, package cache, and under the simulation, package sim.
//
// A driver makes one call at a time. After each it asks Sleep when to call Tick.
package core

import (
	"errors"
	"slices"

	"kestrel.example/treecache/internal/cache/call"
	"kestrel.example/treecache/internal/cache/health"
	"kestrel.example/treecache/internal/cache/ordered"
	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/cache/replica"
	"kestrel.example/treecache/internal/cache/route"
	"kestrel.example/treecache/internal/cache/transport/link"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/topology"
)

// Network is a node's links.
type Network interface {
	health.Links
	protocol.Network
}

// Cache is a node's own cache.
type Cache interface {
	route.Cache
	replica.Cache
}

// Host is the rest of a node's process. No method waits, or calls back before it returns.
type Host interface {
	route.Storage
	// Serve answers the calls that are not the core's own.
	Serve(op link.Op, request []byte, reply call.Reply)
	// Stranded is told, now and then, while there is nobody to ask for items.
	Stranded(protocol.Stranded)
}

// Config is what a Node works with.
type Config struct {
	Self     topology.Node
	Topology *topology.Topology
	// Nonce must differ widely between a node's processes.
	Nonce   uint64
	Network Network
	Cache   Cache
	Host    Host
}

// A Node is all of one node's decisions.
type Node struct {
	Config
	Health  *health.Monitor
	Calls   *call.Table
	Router  *route.Router
	Replica *replica.Replica
	lead    route.Lead
	// sought are the items that wait for the next census, and counting says that one is under way.
	sought   ordered.Map[item.ID, []func(census, []topology.Node)]
	counting bool
	// A patrol makes the slow checks. alert counts those that are left before the node naps.
	sincePatrol health.Beats
	alert       int
}

// alertPatrols is how many patrols follow any work, or any change in a peer.
const alertPatrols = 3

// New returns a Node that knows of no root.
func New(c Config) *Node {
	n := &Node{Config: c, lead: route.Lead{Root: topology.None}}
	n.Health = health.New(c.Network, n.judged)
	n.Calls = call.NewTable(c.Network, n.Health, c.Nonce)
	n.Router = route.New(route.Config{
		Self: c.Self, Topology: c.Topology, Health: n.Health, Network: c.Network,
		Cache: c.Cache, Storage: c.Host, Stranded: c.Host.Stranded,
	})
	n.Replica = replica.New(replica.Config{
		Self: c.Self, Topology: c.Topology, Health: n.Health, Calls: n.Calls,
		Cache: c.Cache, Source: n.Router, BacklogTo: c.Network.BacklogTo,
	})
	return n
}

func (n *Node) judged(node topology.Node, lost bool) {
	n.alert = alertPatrols
	n.Router.Judged(node, lost)
	if lost {
		n.Calls.Lose(node)
	}
	n.Replica.Judged(node, lost)
}

// Follow takes news of the root.
func (n *Node) Follow(lead route.Lead) {
	former := n.lead.Root
	n.lead, n.Replica.Leading = lead, lead.Leading
	n.Router.Follow(lead)
	if former != lead.Root && former != topology.None && former != n.Self {
		n.Health.Suspect(former) // it may be a parent or a replica too, and its loss should cost one wait
	}
}

// Sleep returns how long the driver may wait before it calls Tick. Any event may shorten that.
func (n *Node) Sleep() health.Beats {
	switch {
	case n.Calls.Busy() || n.Router.Busy() || n.Replica.Busy():
		n.alert = alertPatrols
		return 1
	case n.Health.Busy():
		return 1
	case n.alert > 0:
		return max(health.Doubt-n.sincePatrol, 1)
	}
	return health.Nap
}

// Tick ends a sleep of the given length. Nobody was being waited for during a long
// one, so it counts as one beat for all but the patrol.
func (n *Node) Tick(slept health.Beats) {
	n.Health.Tick()
	n.Calls.Tick()
	n.Router.Tick()
	n.Replica.Tick()
	if n.sincePatrol += slept; n.sincePatrol >= health.Doubt {
		n.sincePatrol, n.alert = 0, max(n.alert-1, 0)
		n.Replica.Patrol()
	}
}

// Want takes a request of this node's mount process.
func (n *Node) Want(asker topology.Node, w protocol.Want) { n.Router.Want(asker, w) }

// on acts on a decoded message, or returns why it could not be decoded.
func on[M any](m M, err error) func(act func(M)) error {
	return func(act func(M)) error {
		if err == nil {
			act(m)
		}
		return err
	}
}

// Receive takes a message, and does not keep body. An item is for the driver, which
// stores it and tells the Router.
func (n *Node) Receive(from topology.Node, op link.Op, body []byte) error {
	switch op {
	case protocol.OpWant:
		return on(protocol.ReadWant(body, n.Topology.Nodes()))(func(w protocol.Want) { n.Router.Want(from, w) })
	case protocol.OpPeek:
		return on(protocol.ReadPeek(body))(func(p protocol.Peek) {
			if n.Router.Peek(from, p); p.Need != protocol.Keeping && !p.Relay && !p.Repeat {
				n.Replica.Peeked(from, p.ID)
			}
		})
	case protocol.OpFail:
		return on(protocol.ReadFail(body))(func(f *protocol.Fail) { n.Router.Failed(from, f) })
	case protocol.OpRelay:
		return on(protocol.ReadRelay(body, n.Topology.Nodes()))(func(m protocol.Relay) { n.Router.Relayed(from, m) })
	case protocol.OpStranded:
		return on(protocol.ReadStranded(body, n.Topology.Nodes(), n.Topology.Trees()))(n.Router.PassStranded)
	case protocol.OpRooms:
		n.weigh(body)
		return nil
	case protocol.OpReply:
		return n.Calls.Replied(from, body)
	}
	request, reply, err := n.Calls.Accept(from, body)
	if err != nil {
		return err
	}
	switch op {
	case protocol.OpKeep:
		return on(protocol.ReadKeep(request, n.Topology.Nodes()))(func(k protocol.Keep) { n.Replica.Keep(k, reply) })
	case protocol.OpOffer:
		return on(protocol.ReadOffer(request, n.Topology.Nodes()))(func(o protocol.Offer) { n.Replica.Offered(o, reply) })
	case protocol.OpHolds:
		return on(protocol.ReadID(request))(func(id item.ID) { n.holds(from, id, reply) })
	case protocol.OpSurvey:
		n.survey(n.Self, slices.Clone(request), func(answers []byte) { reply(call.Done, answers) })
	case protocol.OpCheckup, protocol.OpHedge, protocol.OpHandIn, protocol.OpDelegate, protocol.OpSpin, protocol.OpOrder, protocol.OpRemember:
		n.Host.Serve(op, slices.Clone(request), reply)
	default:
		return errors.ErrUnsupported
	}
	return nil
}
