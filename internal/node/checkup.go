package node

import (
	"context"
	"strings"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/protocol"
	"kestrel.example/treecache/internal/store"
	"kestrel.example/treecache/internal/topology"
	"kestrel.example/treecache/internal/wire"
)

// A checkup is what a member must pass to take the lead from an unwell root. It
// always includes a write to the member's cache.
type checkup struct {
	// points are mounts of storage that must answer.
	points []string
	// If within is set, the member must send a parcel to receiver in that time.
	receiver topology.Node
	within   time.Duration
}

// A parcel is a checkup that asks nothing, but is long enough to time a link with.
const parcelSize = 256 << 10

func (c checkup) encode(padding int) []byte {
	return wire.Writer(nil).Text(strings.Join(c.points, "\x00")).Uint(uint64(c.receiver)).Int(int64(c.within)).Bytes(make([]byte, padding))
}

// firstToPass gives each of members its checkup, and returns the first to pass within limit.
func (n *node) firstToPass(members []topology.Node, limit time.Duration, checkupOf func(i int) checkup) (topology.Node, bool) {
	ctx, cancel := context.WithTimeout(n.ctx, limit)
	defer cancel()
	passed := make(chan topology.Node, len(members))
	for i, member := range members {
		go func() {
			if _, err := n.call(ctx, member, protocol.OpCheckup, checkupOf(i).encode(0)); err == nil {
				passed <- member
			}
		}()
	}
	select {
	case member := <-passed:
		return member, true
	case <-ctx.Done():
		return topology.None, false
	}
}

// checkup answers an encoded checkup.
func (n *node) checkup(ctx context.Context, question string) error {
	r := wire.NewReader([]byte(question))
	points, receiver, within, padding := r.Text(), topology.Node(r.Below(n.topology.Nodes())), time.Duration(r.Int()), r.Bytes()
	if err := r.Close(); err != nil || len(padding) > 0 {
		return err
	}
	if err := n.checkCache(); err != nil {
		return err
	}
	if within > 0 {
		if err := n.sendParcel(ctx, receiver, within); err != nil {
			return err
		}
	}
	if points == "" {
		return nil
	}
	select {
	case outcome := <-n.fitness.mountChecks.DoChan(points, func() (any, error) {
		return nil, n.root().CheckMounts(strings.Split(points, "\x00"))
	}):
		return outcome.Err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// checkCache writes an empty item that nobody will ask for.
func (n *node) checkCache() error {
	id := item.Key{Kind: item.KindStart, Path: time.Now().String()}.ID()
	return n.store.Put(id, n.salt.Seal(nil, id, item.Answer{}), store.Transit)
}

// sendParcel fails unless a parcel reaches another node within the given time.
func (n *node) sendParcel(ctx context.Context, to topology.Node, within time.Duration) error {
	p, err := n.mesh.Reach(ctx, to)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	_, err = p.Call(ctx, protocol.OpCheckup, checkup{}.encode(parcelSize))
	return err
}
