package peer

import (
	"errors"
	"slices"

	"kestrel.example/treecache/internal/peer/topology"
	"kestrel.example/treecache/internal/peer/transport/link"
)

// Silence takes 1.5 s to tell, and the loss of a root should cost that once at
// most. So the mesh and the council pass on to each other what they find out.

// watchRoot follows the news until the node stops.
func (n *node) watchRoot() {
	for last := topology.None; n.ctx.Err() == nil; {
		news, changed := n.council.News()
		if last != news.Root && last != topology.None && last != n.self {
			n.mesh.Doubt(last) // it may be a parent or a keeper too
		}
		last = news.Root
		if last != topology.None && last != n.self && slices.Contains(news.Members, n.self) {
			n.awaitCrash(last, changed)
		}
		select {
		case <-changed:
		case <-n.ctx.Done():
		}
	}
}

// awaitCrash tells the council if root closes its link and takes no other, before
// the news has changed. Silence is for the council itself to judge.
func (n *node) awaitCrash(root topology.Node, changed <-chan struct{}) {
	for linked := false; ; linked = true {
		p, err := n.mesh.Reach(n.ctx, root)
		if err != nil {
			if linked {
				n.council.Lost(root)
			}
			return
		}
		select {
		case <-changed:
			return
		case <-p.Done():
			if errors.Is(p.Err(), link.ErrSilent) {
				return
			}
		}
	}
}
