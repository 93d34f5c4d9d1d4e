package bench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"

	"kestrel.example/treecache/testbed/bench/flood"
)

const (
	// floodPeers is how many others a machine sends to at once, which is a tree's fan-out.
	floodPeers = 8
	// rootPeers is the same for the root, which sends to every replica.
	rootPeers = 32
	// floodLead is how long machines have to hear of a trial before it begins.
	floodLead = 300 * time.Millisecond
)

// Links are what plain TCP carried, in bytes a second.
type Links struct {
	Hosts []string `json:"hosts"`
	// Up is by machine, while each sends to eight others at once. Down is while it only receives.
	Up   []int64 `json:"uplinks"`
	Down []int64 `json:"downlinks"`
	// Root is what the first machine sends to many others, when nobody else sends.
	Root int64 `json:"root_uplink"`
	// Storage is what the collector sends to the first machine, or 0 if they are one.
	Storage int64 `json:"storage_link,omitempty"`
}

func (l Links) meanUp() (sum int64) {
	for _, rate := range l.Up {
		sum += rate
	}
	return sum / int64(len(l.Up))
}

func (l Links) String() string {
	mb := func(rate int64) int64 { return rate / humanize.MByte }
	return fmt.Sprintf("MB/s by plain TCP: uplinks %d to %d, mean %d; downlinks %d to %d; the root's alone %d; storage to the root %d",
		mb(slices.Min(l.Up)), mb(slices.Max(l.Up)), mb(l.meanUp()), mb(slices.Min(l.Down)), mb(slices.Max(l.Down)), mb(l.Root), mb(l.Storage))
}

// A trial says who floods whom.
type trial struct {
	At time.Time
	// Sinks has the addresses to send to, by sender.
	Sinks map[string][]string
}

// The trials, in order. In each of the last, a third of the machines receive and do not send,
// since their acknowledgements would wait behind their own floods.
const (
	allSend = iota
	rootSends
	storageSends
	firstThird
	trials = firstThird + 3
)

// planTrials returns each trial's Sinks.
func planTrials(collector string, hosts []string, sinks map[string]string) (plans [trials]map[string][]string) {
	for n := range plans {
		plans[n] = map[string][]string{}
	}
	for i, host := range hosts {
		for d := 1; d <= min(floodPeers, len(hosts)-1); d++ {
			j := (i + d) % len(hosts)
			plans[allSend][host] = append(plans[allSend][host], sinks[hosts[j]])
			if third := plans[firstThird+j%3]; i%3 != j%3 {
				third[host] = append(third[host], sinks[hosts[j]])
			}
		}
		if i > 0 && i <= rootPeers {
			plans[rootSends][hosts[0]] = append(plans[rootSends][hosts[0]], sinks[host])
		}
		if i == 0 && host != collector {
			plans[storageSends][collector] = slices.Repeat([]string{sinks[host]}, floodPeers)
		}
	}
	return plans
}

// measureLinks is the collector's part in measuring the links.
func (s *session) measureLinks(ctx context.Context) (*Links, error) {
	sinks := gather[string](ctx, s.collector, s.topics.sink(), time.Now().Add(s.Patience))
	hosts := s.present
	var (
		sent, received [trials]map[string]int64
		failed         error
	)
	for n, plan := range planTrials(s.Collector, hosts, sinks) {
		t := trial{time.Now().Add(floodLead), plan}
		s.board.Post(s.topics.trial(n), t)
		if !slices.Contains(s.Hosts, s.Collector) {
			failed = errors.Join(failed, flood.Send(ctx, s.Collector, plan[s.Collector], t.At))
		}
		sent[n], received[n] = map[string]int64{}, map[string]int64{}
		for host, rates := range gather[map[string]int64](ctx, s.collector, s.topics.trial(n), t.At.Add(s.Patience)) {
			for sender, rate := range rates {
				sent[n][sender] += rate
				received[n][host] += rate
			}
		}
	}
	if len(s.present) < len(s.Hosts) {
		return nil, fmt.Errorf("only %d of %d machines measured their links", len(s.present), len(s.Hosts))
	}
	links := &Links{Hosts: hosts, Root: max(sent[rootSends][hosts[0]], sent[allSend][hosts[0]]), Storage: sent[storageSends][s.Collector]}
	for i, host := range hosts {
		links.Up, links.Down = append(links.Up, sent[allSend][host]), append(links.Down, received[firstThird+i%3][host])
	}
	return links, failed
}

// measureLinks is a machine's part.
func (m *machine) measureLinks(ctx context.Context) error {
	l, err := net.Listen("tcp", m.listenAddress(firstStagerPort))
	if err != nil {
		return err
	}
	defer l.Close()
	sink := flood.Drain(l)
	address := net.JoinHostPort(m.name, strconv.Itoa(l.Addr().(*net.TCPAddr).Port))
	if err := m.guest.Leave(ctx, m.topics.sink(), address); err != nil {
		return err
	}
	for n := range trials {
		var t trial
		if err := m.guest.Await(ctx, m.topics.trial(n), &t); err != nil {
			return err
		}
		sending := make(chan error, 1)
		go func() { sending <- flood.Send(ctx, m.name, t.Sinks[m.name], t.At) }()
		rates := sink.Rates(t.At)
		if err := errors.Join(<-sending, m.guest.Leave(ctx, m.topics.trial(n), rates)); err != nil {
			return err
		}
	}
	return nil
}
