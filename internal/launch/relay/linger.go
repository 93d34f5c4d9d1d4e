package relay

import (
	"context"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// Ranks on one host need the other hosts' nodes too. When there is no launcher to say that the last rank has
// ended, each host keeps asking a few others how long ago they last knew of one.

const (
	// Every lingerRound a host asks so many others, so news spreads fourfold.
	lingerRound  = 250 * time.Millisecond
	askedInRound = 3
	// spareRounds are for bad luck, and for hosts that lose their launcher a little later.
	spareRounds = 8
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

// Linger returns when no host that is lingering has ranks, or ctx has ended. The job's relays are at those addresses.
// Until the launcher has dismissed this host, more ranks may come for as long as any other is attended.
func (r *Relay) Linger(ctx context.Context, relays []string, hasRanks, dismissed func() bool) {
	relays = slices.Clone(relays)
	rand.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
	r.ranks.note(time.Now())
	for next := 0; ctx.Err() == nil; time.Sleep(lingerRound) {
		var asking sync.WaitGroup
		for range askedInRound {
			address := relays[next%len(relays)]
			next++
			asking.Go(func() { r.askAboutRanks(ctx, address, dismissed()) })
		}
		asking.Wait()
		if age, _ := r.ranks.age(); hasRanks() {
			r.ranks.note(time.Now())
		} else if age > LingerTime(len(relays)) {
			return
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
