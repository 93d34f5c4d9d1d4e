package launch

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"kestrel.example/treecache/internal/control"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/relay"
	"kestrel.example/treecache/internal/site/listener"
	"kestrel.example/treecache/internal/sys/procfs"
)

// A launch's agents form a control.Tree by way of their relays. A site's listeners form one too, for the end of the job.

const (
	// lingerGrace is the control.Watch.Grace of agents, if there are several. Flux gives them 5 s to end.
	lingerGrace = 3 * time.Second
	// These are control.Watch.Return. A listener that dies is replaced. An agent is not, and is only asked twice.
	listenersReturn, agentsReturn = 3 * time.Second, time.Millisecond
)

// dialAgent returns a control.Tree.Dial.
func dialAgent(network listener.Network, pass string, relayOf func(place int) string) func(context.Context, int) (control.Conn, error) {
	return func(ctx context.Context, place int) (control.Conn, error) {
		conn, err := relay.Dial(ctx, relayOf(place), pass)
		if err != nil {
			return nil, err
		}
		return network.Client(ctx, conn)
	}
}

// joinTree begins to answer the other agents.
func (a *agent) joinTree(r *relay.Relay, pass string, desc *description) (*control.Tree, error) {
	network, err := listener.NewNetwork(desc.Spec.Key)
	if err != nil {
		return nil, err
	}
	tree := &control.Tree{
		Dial:  dialAgent(network, pass, func(place int) string { return desc.Relays[place] }),
		Hosts: len(desc.Relays), Own: a.launcher.Place, State: a.launcher.StateAt, End: a.launcher.End, Take: a.launcher.Take, HasRanks: a.hasRanks,
	}
	r.Share(func(conn net.Conn) {
		if c, err := network.Server(conn); err == nil {
			tree.Serve(c)
		}
	})
	return tree, nil
}

func (a *agent) hasRanks() bool {
	h := a.launcher.Nodes.Load()
	return h != nil && (h.HasRanks() || slices.ContainsFunc(job.Users(h.Nodes[0].Dir.Mount()), a.mayHaveLaunched))
}

// mayHaveLaunched is false for a process that has its variables from an earlier launch with the same lasting prefix.
func (a *agent) mayHaveLaunched(pid int) bool {
	dir := job.Getenv(procfs.EnvironOf(pid), job.DirVariable)
	return dir == "" || dir == a.Dir
}

func never() bool { return false }

func (s *server) newTree() *control.Tree {
	names := s.hosts.Names()
	var addresses sync.Map
	dial := func(ctx context.Context, place int) (control.Conn, error) {
		name := names[place]
		address, _ := addresses.LoadOrStore(name, sync.OnceValue(func() string { return s.locate(ctx, name).Address(name) }))
		c, err := s.Dial(ctx, address.(func() string)())
		if err != nil {
			return nil, err
		}
		if err := c.Send(request{Tree: true}); err != nil {
			return nil, errors.Join(err, c.Close())
		}
		return c, nil
	}
	return &control.Tree{Dial: dial, Hosts: len(names), Own: slices.Index(names, s.job.Host), HasRanks: never}
}

// outlastRanks keeps this host's nodes, if it has any, until the job has ended on every host or the scheduler has killed its ranks.
// A scheduler ends a job host by host, but a rank that is still saving its work needs the other hosts' nodes.
func (s *server) outlastRanks(killWait time.Duration) {
	if len(agentDirs()) > 0 {
		ctx, cancel := context.WithTimeout(context.Background(), killWait)
		defer cancel()
		s.tree.Linger(ctx, control.Watch{IsAttended: never, IsDismissed: never, Return: listenersReturn})
	}
}
