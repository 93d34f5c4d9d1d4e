package relay

import (
	"context"
	"errors"
	"io"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"
)

// Ranks on one host need the other hosts' nodes too. When there is no launcher to say that the last rank has
// ended, each host keeps asking a few others how long ago they last knew of one.
//
// A host that is silent may have ranks, and one that hears nobody may be needed again. So each host has a few
// wards, and answers for their silence as it would for a rank of its own.

const (
	// Every lingerRound a host asks so many others, so news spreads fourfold.
	lingerRound  = 250 * time.Millisecond
	askedInRound = 3
	// spareRounds are for bad luck, and for hosts that lose their launcher a little later.
	spareRounds = 8

	wards = 3
	// longestSilence is how long a host is waited for. Slurm gives a node up after as long.
	longestSilence = 5 * time.Minute
)

// attended is the answer of a host that still has its launcher.
const attended = "attended"

// A sighting is when a lingering host last knew a rank to be running, on any host.
type sighting struct {
	mu   sync.Mutex // guards when
	when time.Time
}

func (s *sighting) note(when time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if when.After(s.when) {
		s.when = when
	}
}

// age reports false if there has been none.
func (s *sighting) age() (time.Duration, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.when), !s.when.IsZero()
}

// LingerTime is how long a job of so many hosts lingers after its last rank.
func LingerTime(hosts int) time.Duration {
	if hosts == 1 {
		return 0
	}
	return time.Duration(spareRounds+2*bits.Len(uint(hosts-1))) * lingerRound
}

// Linger returns when no host that is lingering has ranks, or ctx has ended. The job's relays are at those addresses, and own is this one's place.
// Until the launcher has dismissed this host, more ranks may come for as long as any other is attended.
func (r *Relay) Linger(ctx context.Context, relays []string, own int, hasRanks, dismissed func() bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.ranks.note(time.Now())
	for _, address := range wardsOf(own, relays) {
		go r.answerFor(ctx, address)
	}
	relays = slices.Clone(relays)
	rand.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
	for next, lastRound := 0, time.Now(); ctx.Err() == nil; time.Sleep(lingerRound) {
		for range askedInRound {
			go r.askAboutRanks(ctx, relays[next%len(relays)], dismissed())
			next++
		}
		// Time in which this host was paused, or the job suspended, says nothing of ranks.
		if age, _ := r.ranks.age(); time.Since(lastRound) > lingerRound+answerTime || hasRanks() {
			r.ranks.note(time.Now())
		} else if age > LingerTime(len(relays)) {
			return
		}
		lastRound = time.Now()
	}
}

// wardsOf returns those of the host at a place. Neighbours are cut off together, so they lie far apart.
func wardsOf(own int, relays []string) (addresses []string) {
	count := min(wards, len(relays)-1)
	for i := range count {
		addresses = append(addresses, relays[(own+1+i*(len(relays)-1)/count)%len(relays)])
	}
	return addresses
}

// answerFor follows a ward until ctx ends. One that refuses or closes the connection is not silent: its agent has ended.
func (r *Relay) answerFor(ctx context.Context, address string) {
	for silence := time.Duration(0); ctx.Err() == nil; time.Sleep(lingerRound) {
		asked := time.Now()
		_, _, err := r.ask(ctx, address, askRanks, 1)
		if err == nil || errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ECONNRESET) {
			silence = 0
		} else if silence += lingerRound + min(time.Since(asked), 2*answerTime); silence < longestSilence {
			r.ranks.note(time.Now())
		}
	}
}

func (r *Relay) askAboutRanks(ctx context.Context, address string, dismissed bool) {
	const longest = 32
	asked := time.Now() // counted from here, news can only grow older on its way
	answer, _, _ := r.ask(ctx, address, askRanks, longest)
	if age, err := time.ParseDuration(string(answer)); err == nil {
		r.ranks.note(asked.Add(-age))
	} else if string(answer) == attended && !dismissed {
		r.ranks.note(asked)
	}
}
