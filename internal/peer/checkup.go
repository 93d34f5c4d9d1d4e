package peer

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"kestrel.example/treecache/internal/peer/protocol"
	"kestrel.example/treecache/internal/peer/topology"
)

// parcelSize is long enough to time a link with.
const parcelSize = 256 << 10

// firstToPass gives each of members its checkup, and returns the first to pass
// within limit. If none does it returns None, and how many said that they failed.
func (n *node) firstToPass(members []topology.Node, limit time.Duration, checkupOf func(i int) protocol.Checkup) (_ topology.Node, failed int) {
	ctx, cancel := context.WithTimeout(n.ctx, limit)
	defer cancel()
	passed := make(chan topology.Node, len(members))
	var failures atomic.Int32
	for i, member := range members {
		go func() {
			if _, err := n.call(ctx, member, protocol.OpCheckup, checkupOf(i).Encode()); err == nil {
				passed <- member
			} else if answered(err) {
				failures.Add(1)
			}
		}()
	}
	select {
	case member := <-passed:
		return member, 0
	case <-ctx.Done():
		return topology.None, int(failures.Load())
	}
}

// checkup returns nil if this node passes c.
func (n *node) checkup(ctx context.Context, c protocol.Checkup) error {
	if c.Padding > 0 {
		return nil
	}
	if c.Within > 0 {
		if err := n.sendParcel(ctx, c.Receiver, c.Within); err != nil {
			return err
		}
	}
	if len(c.Points) == 0 {
		return nil
	}
	select {
	case outcome := <-n.fitness.mountChecks.DoChan(strings.Join(c.Points, "\x00"), func() (any, error) {
		return nil, n.root().CheckMounts(c.Points)
	}):
		return outcome.Err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// sendParcel fails unless a parcel reaches another node within the given time.
func (n *node) sendParcel(ctx context.Context, to topology.Node, within time.Duration) error {
	p, err := n.mesh.Reach(ctx, to)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	_, err = p.Call(ctx, protocol.OpCheckup, protocol.Checkup{Padding: parcelSize}.Encode())
	return err
}
