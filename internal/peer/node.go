// Package peer is the cache process. It answers its front and its children from
// its cache, and gets what it lacks from a keeper, from its parent in the item's
// stripe or, while it is the root, from storage.
//
// Every item that is wanted and not cached has one flight, which all who want it
// share. Items reach askers only through the cache: a flight ends when the item
// is stored, and each link reads it from there when its turn comes. So a slow
// child holds no memory and delays nobody else.
package peer

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/peer/protocol"
	"kestrel.example/treecache/internal/peer/store"
	"kestrel.example/treecache/internal/peer/topology"
	"kestrel.example/treecache/internal/peer/transport/link"
	"kestrel.example/treecache/internal/peer/transport/mesh"
	"kestrel.example/treecache/internal/root"
	"kestrel.example/treecache/internal/root/ledger"
)

// maxUnkept is the most bytes that the root fetches ahead of the keepers. Its own
// ranks need no link, and would otherwise run so far ahead that keepers' copies
// fell due before other ranks came to them, and went first.
const maxUnkept = 128 << 20

type node struct {
	ctx      context.Context
	started  time.Time
	spec     *job.Spec
	self     topology.Node
	topology *topology.Topology
	salt     item.Salt
	store    *store.Store
	mesh     *mesh.Mesh
	council  *ledger.Council
	// root is made when this node first joins the council.
	root    func() *root.Root
	hasRoot atomic.Bool
	stripes []*stripe
	trail   *trail
	// unkept bounds the bytes that the root has fetched and no keeper has yet.
	unkept *semaphore.Weighted
	// adopting holds the class of each item that is being copied here to be kept.
	adopting sync.Map
	front    atomic.Pointer[link.Link]
	fitness  fitness
	// askAround paces the search for news by a node that can find no root.
	askAround rate.Sometimes
	complain  rate.Sometimes
	// opened is closed once all of the above is set.
	opened chan struct{}

	received, sent, fromKeepers atomic.Int64

	mu      sync.Mutex // guards flights and each flight's fields
	flights map[item.ID]*flight
}

// Run serves until ctx ends. With a nil listener the node works for its own
// ranks, and its peers take it for lost.
func Run(ctx context.Context, local job.Local, cache *os.File, peers net.Listener) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	n, err := open(ctx, local, cache)
	if err != nil {
		return err
	}
	return n.run(local.Dir, peers)
}

func (n *node) run(dir job.Dir, peers net.Listener) error {
	defer n.council.Close()
	control, err := protocol.Listen(dir)
	if err != nil {
		return err
	}
	defer control.Close()
	go n.acceptLocal(control)
	if peers != nil {
		defer peers.Close()
		go n.mesh.Accept(peers)
	}
	go n.watchNeighbours()
	go n.watchRoot()
	if n.spec.ManyMachines() {
		go n.watchStorage()
		go n.watchLink()
	}
	n.spreadNews()
	return nil
}

func open(ctx context.Context, local job.Local, cache *os.File) (_ *node, err error) {
	spec, hosts := local.Spec, local.Spec.Hosts()
	n := &node{
		ctx: ctx, started: time.Now(), spec: spec, self: topology.Node(local.Node), salt: store.SaltOf(spec),
		topology:  topology.New(hosts, spec.FanOut, spec.Stripes),
		flights:   map[item.ID]*flight{},
		askAround: rate.Sometimes{Interval: time.Second},
		complain:  rate.Sometimes{Interval: time.Minute},
		opened:    make(chan struct{}),
	}
	for s := range topology.Stripe(n.topology.Stripes()) {
		n.stripes = append(n.stripes, newStripe(s, n.topology.Parents(n.self, s)))
	}
	if n.store, err = store.Open(local, cache); err != nil {
		return nil, err
	}
	n.trail = newTrail(n.store.Memory())
	n.unkept = semaphore.NewWeighted(max(min(n.store.Memory()/8, maxUnkept), item.MaxSealed))
	if n.mesh, err = mesh.New(ctx, local, n.servePeer); err != nil {
		return nil, err
	}
	n.council, err = ledger.Open(ledger.Config{
		Self: n.self, Incarnation: local.Incarnation, Dir: string(local.Dir), Hosts: hosts, Log: slog.Default(),
		Send: n.tellMember,
	})
	if err != nil {
		return nil, err
	}
	n.root = sync.OnceValue(func() *root.Root {
		defer n.hasRoot.Store(true)
		return root.New(ctx, spec, n.council, rootCache{n})
	})
	close(n.opened)
	return n, nil
}

// spreadNews reacts to each change of root, until the node stops.
func (n *node) spreadNews() {
	for last := topology.None; ; {
		news, changed := n.council.News()
		body := news.Append(nil)
		for _, p := range n.mesh.Peers() {
			p.Send(protocol.OpNews, body)
		}
		if slices.Contains(news.Members, n.self) {
			n.root() // so that it knows which mounts to expect, should storage go away before it leads
		}
		if news.Root == n.self {
			n.root().Lead()
		}
		if news.Root != last {
			last = news.Root
			n.rerouteAll()
		}
		for _, s := range n.stripes {
			if news.Root == n.self {
				n.mesh.Warm(n.topology.Head(s.number)) // a new link carries the news
			}
			go n.attach(s)
		}
		select {
		case <-changed:
		case <-n.ctx.Done():
			return
		}
	}
}

func (n *node) servePeer(p *mesh.Peer) error {
	select {
	case <-n.opened:
	case <-p.Done():
		return p.Err()
	}
	news, _ := n.council.News()
	p.Send(protocol.OpNews, news.Append(nil))
	from := &follower{Peer: p}
	defer func() {
		for _, s := range n.stripes {
			s.setFollower(from, false)
		}
	}()
	return p.Serve(func(_ *link.Link, m link.Message) error { return n.handlePeer(from, m) })
}

func (n *node) acceptLocal(control net.Listener) {
	for {
		conn, err := control.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			slog.Warn("cannot accept on the control socket", "err", err)
			pause(n.ctx)
			continue
		}
		go func() { _ = link.New(n.ctx, link.Batch(conn)).Serve(n.handleLocal) }()
	}
}
