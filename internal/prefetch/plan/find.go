package plan

import (
	"context"
	"sync"

	"kestrel.example/treecache/internal/prefetch/agenda"
	"kestrel.example/treecache/internal/view"
)

// stepNames is the most names that a step finds, all at once.
const stepNames = 128

// A name is one that a step is to find.
type name struct {
	dir  *directory
	base string
}

// find looks names up, and lists those that are directories. It gives nil for what it cannot find.
func find(ctx context.Context, names []name) []view.Node {
	nodes := make([]view.Node, len(names))
	var lookups sync.WaitGroup
	for i, n := range names {
		look := func() {
			defer agenda.Contain()
			nodes[i], _ = n.dir.child(ctx, n.base)
			if d, ok := nodes[i].(*directory); ok {
				d.names(ctx)
			}
		}
		if n.dir.saved || len(names) == 1 { // there is no wait to overlap
			look()
		} else {
			lookups.Go(look)
		}
	}
	lookups.Wait()
	return nodes
}
