package launch

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/fanout"
	"kestrel.example/treecache/internal/launch/hostlist"
	"kestrel.example/treecache/internal/site/handover"
	"kestrel.example/treecache/internal/site/listener"
	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/supervisor/mountns"
)

// A site reaches hosts through the listeners of a centre's installation, and so takes no step of the scheduler's.
type site struct {
	listener.Network
	// hosts are all of the job's, in the scheduler's order.
	hosts Allocation
	// kind has what the agents' requests say of the job.Spec.
	kind agentRequest
}

func newSite(j rpc.Job) (s site, err error) {
	if s.hosts.Hosts, err = hostlist.Parse(j.Hosts); err == nil {
		s.Network, err = listener.NewNetwork(j.Key)
	}
	return s, err
}

func (s site) forSpec(spec *job.Spec, groups []int) site {
	s.kind = agentRequest{SitePrefix: spec.SitePrefix, Lasting: spec.Lasting, Holds: len(spec.Paths)+len(spec.Preloads) > 0, Groups: groups}
	return s
}

// claim asks for the prefix. The voters' addresses are as a has them.
func (s site) claim(ctx context.Context, a Allocation) (*listener.Claim, error) {
	voters := listener.Voters(s.hosts.Names())
	for i, host := range voters {
		voters[i] = a.Address(host)
	}
	return s.Claim(ctx, voters, request{Claim: true})
}

// call puts one request to the listener at address.
func (s site) call(ctx context.Context, address string, r request, answer any) error {
	c, err := s.Dial(ctx, address)
	if err != nil {
		return err
	}
	defer c.Close()
	return c.Call(r, answer)
}

// HaltScript has the job's processes killed on its first host, which runs its script, unless this is that host.
func HaltScript(ctx context.Context, reason string) {
	j, _ := rpc.ReadJob() // then it has no hosts
	if s, err := newSite(j); err == nil && j.Nodes > 1 && s.firstHost() != j.Host {
		first := s.firstHost()
		_ = s.call(ctx, s.locate(ctx, first).Address(first), request{Halt: &note{reason}}, new(bool)) // the scheduler is asked again too
	}
}

// useSite has f go through the job's listeners, if it has any that can serve it, and gives spec the centre's prefix if that is wanted and free.
func (f *Fleet) useSite(ctx context.Context, spec *job.Spec, wantPrefix bool) error {
	state, err := rpc.Ask()
	if err != nil || state.ID != f.Job {
		return nil //nolint:nilerr // most launches have no site helper
	}
	s, err := newSite(state.Job)
	if err != nil {
		return err
	}
	all := slices.Sorted(slices.Values(s.hosts.Names()))
	if slices.ContainsFunc(f.hosts, func(host string) bool { _, ours := slices.BinarySearch(all, host); return !ours }) {
		return nil
	}
	like, err := s.compare(ctx, f.Dir)
	if err == nil && like.Program != f.sha256 {
		err = errors.New("this program is another build than the centre's")
	} else if err == nil && !like.SameTmp { // ranks would not find their wrapper
		err = errors.New("each step has its own --tmp-dir")
	} else if j, _ := rpc.ReadJob(); j.OwnPIDs { // which is known once there is a listener
		err = errors.New("the job has its own PID namespace")
	} else if os.Getgid() != int(state.GID) { // the kernel admits no other to the listeners' mounts
		err = errors.New("this command has another group than its job")
	} else if err == nil {
		err = checkGroups(ownGroups(), like.Groups)
	}
	if err != nil {
		f.notify("this launch does without the centre's installation, and %s: %v", rpc.Prefix, err)
		return nil
	}
	if wantPrefix && mountns.WouldHide(spec.InPlace) {
		f.notify("this launch's prefix is not %s, since another launch caches part of its directories in place", rpc.Prefix)
	} else if wantPrefix && (f.allocation.Slurm != nil || len(f.hosts) == len(all)) { // a job may have lost hosts, but a host file chooses some
		if f.prefixClaim, err = s.claim(ctx, f.allocation); err == nil && f.prefixClaim.Earlier != nil {
			f.prefixClaim.Release()
			f.prefixClaim, err = nil, listener.ErrTaken
		}
		if err == nil {
			err = handover.Begin(f.tenancy(spec, state.Host))
		}
		if spec.SitePrefix = err == nil; err != nil {
			f.prefixClaim.Release()
			f.notify("this launch's prefix is not %s, since %v", rpc.Prefix, err)
		}
	}
	f.transport = s.forSpec(spec, ownGroups())
	return nil
}

// compare asks this host's listener, which may just be starting.
func (s site) compare(ctx context.Context, dir string) (like likeness, _ error) {
	ctx, cancel := context.WithTimeout(ctx, stopTime)
	defer cancel()
	c, err := s.Await(ctx, "localhost")
	if err != nil {
		return like, err
	}
	defer c.Close()
	err = c.Call(request{Compare: dir}, &like)
	return like, err
}

// deploy reaches each host through its parent in tree, with which its agent tries its networks.
func (s site) deploy(ctx context.Context, f *Fleet, seeds, hosts []string) {
	tree := f.tree(seeds, hosts)
	var branches func(from, to int) []fanout.Branch
	branches = func(from, to int) (level []fanout.Branch) {
		for place := from; place < min(to, len(hosts)); place++ {
			level = append(level, fanout.Branch{
				Host: hosts[place], Address: f.allocation.Address(hosts[place]), Args: tree.SourcesOf(place),
				Children: branches(tree.Reach(place), tree.Reach(place+1)),
			})
		}
		return level
	}
	s.startAgents(ctx, f, s.agentRequest(f), false, branches(0, tree.Reach(0))...)
}

func (s site) agentRequest(f *Fleet) agentRequest {
	r := s.kind
	r.Program, r.Dir, r.Pass, r.Settings = f.sha256, f.Dir, f.pass, f.settings
	return r
}

func (s site) startSeed(ctx context.Context, f *Fleet, host string, others []string) {
	r := s.agentRequest(f)
	r.Settings.Seeds = others
	s.startAgents(ctx, f, r, true, fanout.Branch{Host: host, Address: f.allocation.Address(host)})
}

// startAgents starts one on each host of branches, whose Args are the relays from which it fetches the description.
func (s site) startAgents(ctx context.Context, f *Fleet, r agentRequest, seed bool, branches ...fanout.Branch) {
	input := fanout.NewLog()
	go func() {
		defer input.End()
		f.instruct(input, seed)
	}()
	order := agentOrder{ID: r.Dir, Task: r, Leased: r.Lasting} // a starter must hold nothing up if it is paused
	f.spawned.Go(func() {
		fanout.Run(ctx, s.sendOrder, order, branches, input, fanout.Output{
			Line: func(_, line string) {
				if m, ok := tagOf(f.Dir).parse(strings.TrimSpace(line)); !ok {
					f.forward(strings.TrimSpace(line))
				} else if !r.Lasting || m.stage != harmed { // that host's listener decides whether it ends the job
					f.handle(m)
				}
			},
			End: func(host string) { f.markFailed([]string{host}, "its agent or its listener has ended") },
		})
	})
}

// sendOrder is a fanout.Dialer.
func (s site) sendOrder(ctx context.Context, o agentOrder) (fanout.Conn, error) {
	c, err := s.Await(ctx, o.Address)
	if err != nil {
		return nil, err
	}
	_ = c.Send(request{Agents: &o}) // or else receiving fails too
	return c, nil
}

// sendHandover is a handover.Dialer.
func (s site) sendHandover(ctx context.Context, address string, r handover.Request) (handover.Conn, error) {
	c, err := s.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	_ = c.Send(request{Handover: &r}) // or else receiving fails too
	return c, nil
}

func (s site) ask(ctx context.Context, f *Fleet, host, command string) ([]byte, error) {
	return s.askAt(ctx, f.allocation.Address(host), question{f.Dir, command})
}

func (s site) askAt(ctx context.Context, address string, q question) ([]byte, error) {
	c, err := s.open(ctx, address, 0, request{Question: &q})
	if err != nil {
		return nil, err
	}
	var r reply
	if err = c.Receive(&r, askTime); err == nil && r.Failure != "" {
		err = errors.New(r.Failure)
	}
	return r.Answer, err
}

func (s site) rejoin(ctx context.Context, f *Fleet, host, orders string) (lines []byte, tried bool) {
	const restartTime = rpc.Patience/4 + rpc.Tick // the site helper's longest pause before another listener, and that one's start
	if c, err := s.open(ctx, f.allocation.Address(host), restartTime, request{Rejoin: &question{f.Dir, orders}}); err == nil {
		lines, _ = io.ReadAll(c) // what it says is all that counts
	}
	return lines, true
}

// open sends r on a connection that lasts until ctx ends. Patience is Redial's.
func (s site) open(ctx context.Context, address string, patience time.Duration, r request) (*listener.Conn, error) {
	c, err := s.Redial(ctx, address, patience)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = c.Close() })
	return c, c.Send(r)
}
