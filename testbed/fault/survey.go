package fault

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel.example/treecache/internal/status"
	"kestrel.example/treecache/testbed/fault/rig"
)

// surveyLimit is how long a job may be without a root.
const surveyLimit = 30 * time.Second

// A shape is the nodes whose loss hurts most.
type shape struct {
	root int
	// interior is the node, other than the root, with the most descendants.
	interior int
	// members are the nodes that keep the ledger.
	members []int
	// term is the root's, and rises with each election.
	term uint64
}

// shapeOf returns false unless s has exactly one root.
func shapeOf(s status.Job) (shape, bool) {
	var found shape
	roots, most := 0, -1
	for _, n := range s.Nodes {
		if n.Ledger {
			found.members = append(found.members, n.Node)
		}
		if n.Root {
			found.root, found.term = n.Node, n.Cache.Term
			roots++
		} else if n.Descendants > most {
			found.interior, most = n.Node, n.Descendants
		}
	}
	return found, roots == 1
}

// survey asks the machines that are not down in turn, until one names a root that is not down.
func survey(ctx context.Context, r *rig.Rig, down []*rig.Machine) (s status.Job, found shape, err error) {
	ctx, cancel := context.WithTimeout(ctx, surveyLimit)
	defer cancel()
	for i := 0; ctx.Err() == nil; i++ {
		m := r.Machines[len(r.Machines)-1-i%len(r.Machines)]
		if slices.Contains(down, m) {
			continue
		}
		if s, err = m.Status(ctx); err == nil {
			if found, ok := shapeOf(s); ok && !slices.Contains(down, r.MachineOf(found.root)) {
				return s, found, nil
			}
		}
		time.Sleep(100 * time.Millisecond)
	}
	return s, found, errors.Join(fmt.Errorf("status named no single root for %v", surveyLimit), err)
}

// survey brings r.shape up to date.
func (r *run) survey(ctx context.Context, down []*rig.Machine) (status.Job, error) {
	s, found, err := survey(ctx, r.rig, down)
	if err == nil {
		r.shape.Store(&found)
	}
	return s, err
}
