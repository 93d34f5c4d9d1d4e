package bench

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel.example/treecache/testbed/bench/board"
)

// Offsets from Config.Port.
const (
	boardPort = iota
	storagePort
	firstStagerPort
)

const (
	// statusPatience is the longest wait for treecache's status.
	statusPatience = 40 * time.Second
	// deliveryPatience is how long a machine's results may take to arrive.
	deliveryPatience = 10 * time.Second
)

// listenAddress keeps a benchmark on one machine off the network.
func (c *Config) listenAddress(offset int) string {
	host := ""
	if net.ParseIP(c.Collector).IsLoopback() {
		host = c.Collector
	}
	if c.Port == 0 {
		offset = 0
	}
	return net.JoinHostPort(host, strconv.Itoa(c.Port+offset))
}

// Run does the named host's part in the benchmark. On the collector, it calls
// report with each result as it comes.
func Run(ctx context.Context, c *Config, name string, report func(Report)) error {
	if err := c.check(); err != nil {
		return err
	}
	isMachine := slices.Contains(c.Hosts, name)
	if !isMachine && name != c.Collector {
		return fmt.Errorf("host %q is neither the collector nor in the list of hosts", name)
	}
	group, ctx := errgroup.WithContext(ctx)
	agenda, port := digest(c), c.Port
	if name == c.Collector {
		l, err := net.Listen("tcp", c.listenAddress(boardPort))
		if err != nil {
			return err
		}
		port = l.Addr().(*net.TCPAddr).Port
		b := board.Serve(l, agenda)
		defer b.Close()
		group.Go(func() error {
			return (&collector{Config: c, board: b, present: c.Hosts, floors: map[Launch]floor{}}).run(ctx, report)
		})
	}
	if isMachine {
		guest := board.Guest{Name: name, Address: net.JoinHostPort(c.Collector, strconv.Itoa(port)), Agenda: agenda, Patience: c.Patience}
		group.Go(func() error {
			for i, launch := range c.Launches {
				m := &machine{Config: c, Launch: launch, name: name, guest: guest, topics: topics(i)}
				if err := m.run(ctx); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}
