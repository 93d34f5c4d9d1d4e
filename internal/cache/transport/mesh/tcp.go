package mesh

import (
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/topology"
)

// setCongestionControl chooses Reno, which every user may. The root's uplink works while storage fills its downlink, where
// acknowledgements then queue. BBR sizes its window for the idle round trip, and would use half the link.
// It is for a socket that has yet to connect or listen: once BBR has begun, the kernel goes on pacing each packet by a timer.
func setCongestionControl(socket syscall.RawConn) {
	_ = socket.Control(func(fd uintptr) { _ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") }) // it only saves time
}

// info returns what the kernel knows of the connection, which is nothing once it is closed.
func (p *Peer) info() (info unix.TCPInfo) {
	_ = p.socket.Control(func(fd uintptr) {
		if known, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = *known
		}
	})
	return info
}

// RoundTrip returns TCP's smoothed round-trip time.
func (p *Peer) RoundTrip() time.Duration { return time.Duration(p.info().Rtt) * time.Microsecond }

// uplink is a node's connections to other machines.
type uplink struct {
	mu           sync.Mutex // guards the rest
	peers        []*Peer
	ignoredUntil map[topology.Node]time.Time
	// delay is what QueueDelay last found. It did so at found, and last looked at looked.
	delay         time.Duration
	found, looked time.Time
}

// QueueDelay returns how long a packet waits to leave this machine while items fill its link. That
// is the least by which a round trip has grown, among the connections that carry much.
func (u *uplink) QueueDelay() time.Duration {
	const every, lasts, much = 20 * time.Millisecond, 250 * time.Millisecond, 64 << 10
	u.mu.Lock()
	defer u.mu.Unlock()
	now := time.Now()
	if now.Sub(u.looked) >= every {
		var delays []time.Duration
		for _, p := range u.peers {
			if info := p.info(); info.Unacked*info.Snd_mss >= much && info.Rtt > info.Min_rtt {
				delays = append(delays, time.Duration(info.Rtt-info.Min_rtt)*time.Microsecond)
			}
		}
		if u.looked = now; len(delays) > 0 {
			u.delay, u.found = slices.Min(delays), now
		}
	}
	if now.Sub(u.found) > lasts {
		return 0
	}
	return u.delay
}

// Ignore leaves a node whose link is known to be slow out of Measure for a while. That
// it waits says nothing of this node, and it has no room for padding.
func (u *uplink) Ignore(node topology.Node, period time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.ignoredUntil[node] = time.Now().Add(period)
}

// track counts a connection between machines in Measure.
func (u *uplink) track(p *Peer) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.peers = append(slices.DeleteFunc(u.peers, func(p *Peer) bool { return p.Err() != nil }), p)
}

// Traffic is what a node has exchanged with other machines for a while.
type Traffic struct {
	// Sent and Received are in bytes a second.
	Sent, Received float64
	// Padding is the part of Received that was only a peer's test of its own link.
	Padding float64
	// Waiting are the nodes for which bytes waited for most of that time, because of the
	// network. One that is only slow to read is among the Others. Both are in random order,
	// and have a node once for each of its connections.
	Waiting, Others []topology.Node
}

const (
	// paddedLinks is over how many connections padding is spread, so that no peer's link is the limit.
	paddedLinks = 8
	// firstPadding is how much may be on its way over one of them at first.
	firstPadding = 16 << 10
)

// A sampler follows one connection through a Measure.
type sampler struct {
	*Peer
	first, last unix.TCPInfo
	// padded is how much padding had come at first.
	padded int64
	// waited counts the steps through which it was backlogged.
	waited int
}

// Measure samples the traffic at so many steps. Meanwhile it offers the network up to
// padding more bytes a second, which shows whether the link has room.
func (u *uplink) Measure(steps int, step time.Duration, padding float64) (t Traffic) {
	var all []*sampler
	u.mu.Lock()
	for _, i := range rand.Perm(len(u.peers)) {
		if p := u.peers[i]; time.Now().After(u.ignoredUntil[p.Node]) {
			info := p.info()
			all = append(all, &sampler{Peer: p, first: info, last: info, padded: p.Padding()})
		}
	}
	u.mu.Unlock()
	began, padded := time.Now(), all[:min(len(all), paddedLinks)]
	for range steps {
		for _, s := range padded {
			s.pad(int(padding*step.Seconds()) / len(padded))
		}
		time.Sleep(step)
		for _, s := range all {
			s.sample()
		}
	}
	took := time.Since(began).Seconds()
	for _, s := range all {
		t.Sent += float64(s.last.Bytes_acked-s.first.Bytes_acked) / took
		t.Received += float64(s.last.Bytes_received-s.first.Bytes_received) / took
		t.Padding += float64(s.Padding()-s.padded) / took
		if 2*s.waited > steps {
			t.Waiting = append(t.Waiting, s.Node)
		} else {
			t.Others = append(t.Others, s.Node)
		}
	}
	return t
}

// pad sends up to most bytes, in a window that grows with what has arrived. So a slow
// link at either end is left with little to clear afterwards.
func (s *sampler) pad(most int) {
	window := firstPadding + int(s.last.Bytes_acked-s.first.Bytes_acked)
	if bytes := min(most, window-int(s.last.Unacked*s.last.Snd_mss)); bytes > 0 && s.last.Notsent_bytes == 0 {
		s.Pad(bytes)
	}
}

func (s *sampler) sample() {
	if info := s.info(); info.State != 0 { // or else it has been closed
		if isBacklogged(info) && isBacklogged(s.last) {
			s.waited++
		}
		s.last = info
	}
}

func isBacklogged(info unix.TCPInfo) bool {
	peerIsFull := info.Unacked == 0 && info.Snd_wnd < info.Snd_mss
	return info.Notsent_bytes > 0 && !peerIsFull || info.Retransmits > 0
}
