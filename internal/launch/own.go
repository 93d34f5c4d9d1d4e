package launch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/hosts"
	"kestrel.example/treecache/internal/launch/relay"
	"kestrel.example/treecache/internal/site/listener"
	"kestrel.example/treecache/internal/site/rpc"
)

// At a centre, a job has a cache of its own from the first use of the prefix until it ends.
//
// The listener of the host that is used asks for it, and a voter runs a starter. That is a launcher like any other, but that it
// has the voters decide on the description before any agent sees it, and leaves once the agents are ready. So if a starter
// is lost, the next finds that description or knows that nobody has used it. A host that a starter has failed asks for that.

// StarterCommand follows "treecache site" in the command that must call ReadFirstUse and StartOwn.
const StarterCommand = "starter"

// planTime is how long a starter keeps its claim while its planning is stalled. No more than three then plan while a call waits, as promise 2 demands.
const planTime = rpc.Patience / job.DefaultMaxFetches

// An ownCache is what the voters decide on. With it any host can join.
type ownCache struct {
	Agent  agentRequest
	Parcel relay.Parcel
	// Late are the addresses of the hosts that had no agent then.
	Late []string
}

// StartOwn starts the job's own cache, unless it has one or another launch has the prefix.
func StartOwn(ctx context.Context, use FirstUse, plan func(Allocation, FirstUse) (*job.Spec, Options, error)) error {
	state, err := rpc.Ask()
	if err != nil {
		return err
	}
	if state.Heterogeneous {
		return errors.New("each component of a heterogeneous job would have its own view of storage: " +
			"write `treecache run -- srun ...`, with " + job.PrefixMark + " in place of " + rpc.Prefix)
	}
	s, err := newSite(state.Job)
	if err := cmp.Or(err, checkGroups(use.Groups, ownGroups())); err != nil {
		return err
	}
	a := s.hosts
	a.Addresses = hosts.NodeAddresses(ctx, state.Hosts)
	claim, err := s.claimOwn(ctx, a)
	if claim == nil {
		return err
	}
	defer func() { claim.Release() }()
	// This host's storage may have stalled, so another gets a chance.
	planning, planned := context.WithCancel(ctx)
	first := claim
	yield := time.AfterFunc(planTime, func() { planned(); first.Release() })
	var following sync.WaitGroup
	following.Go(func() {
		followPlanning(planning, func() {
			if yield.Stop() {
				yield.Reset(planTime)
			}
		})
	})
	spec, o, err := plan(a, use)
	planned()
	if following.Wait(); err == nil && !yield.Stop() {
		claim.Release()
		claim, err = s.claimOwn(ctx, a)
	}
	if claim == nil || err != nil {
		return err
	}
	spec.SitePrefix, spec.Lasting, o.Lasting = true, true, true
	f, err := newFleet(a, spec, o)
	if err != nil {
		return err
	}
	s = s.forSpec(spec, use.Groups)
	s.kind.Use = &use
	f.transport, f.allWrapped = s, true // a late host's callers wait by themselves
	f.decide = func() error {
		_, late := f.tracker.partition(listening)
		for i, host := range late {
			late[i] = a.Address(host)
		}
		defer claim.Release() // a voter that has missed the decision needs a claim to learn of it
		return claim.Decide(job.Encode(ownCache{s.agentRequest(f), f.parcel, late}))
	}
	// Whatever happens here, agents are given no last word: others may be serving ranks already.
	return errors.Join(f.start(ctx, spec, o), f.release())
}

// claimOwn returns no claim if another launch has the prefix, or an earlier starter's description has now been decided.
func (s site) claimOwn(ctx context.Context, a Allocation) (*listener.Claim, error) {
	claim, err := s.claim(ctx, a)
	switch {
	case errors.Is(err, listener.ErrTaken):
		return nil, nil //nolint:nilnil // whoever waits asks again
	case err != nil:
		return nil, fmt.Errorf("cannot claim %s: %w", rpc.Prefix, err)
	case claim.Earlier != nil:
		defer claim.Release()
		return nil, claim.Decide(claim.Earlier)
	}
	return claim, nil
}
