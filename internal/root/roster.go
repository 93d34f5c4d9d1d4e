package root

import (
	"log/slog"
	"sync"
	"time"
)

// A reader that fails rests for firstRest, and four times as long after each further failure.
const firstRest, longestRest = time.Second, time.Minute

// A roster is what the root knows of how its readers do. It says which of them get chunks.
type roster struct {
	mu      sync.Mutex // guards the fields below
	readers map[int]*standing
	// late sums the readers' late replies.
	late int
}

// A standing is one reader's.
type standing struct {
	// owed has when each read was asked for that it has yet to answer. givenUp has those that nobody waits for.
	owed    map[*delegatedRead]time.Time
	givenUp map[*delegatedRead]bool
	// late counts the replies that it has owed for long.
	late int
	// rest is how long its latest rest is, and restEnds when that is over.
	rest     time.Duration
	restEnds time.Time
	// chunks counts those that it is reading or placing. It gets none before reliefEnds.
	chunks     int
	reliefEnds time.Time
	// reported says that the log has told of a rest.
	reported bool
}

// of is called under ro.mu.
func (ro *roster) of(node int) *standing {
	if ro.readers[node] == nil {
		if ro.readers == nil {
			ro.readers = map[int]*standing{}
		}
		ro.readers[node] = &standing{owed: map[*delegatedRead]time.Time{}, givenUp: map[*delegatedRead]bool{}}
	}
	return ro.readers[node]
}

// lags reports whether a reader owes at least twice its share of the late replies, among so many. What most of them share is no reader's fault.
func (ro *roster) lags(node, readers int) bool {
	ro.mu.Lock()
	defer ro.mu.Unlock()
	return ro.late > 0 && ro.of(node).late*readers >= 2*ro.late
}

func (ro *roster) rests(node int, now time.Time) bool {
	ro.mu.Lock()
	defer ro.mu.Unlock()
	return now.Before(ro.of(node).restEnds) || now.Before(ro.of(node).reliefEnds)
}

func (ro *roster) relieve(node int, until time.Time) {
	ro.mu.Lock()
	defer ro.mu.Unlock()
	ro.of(node).reliefEnds = until
}

func (ro *roster) addChunks(node, step int) {
	ro.mu.Lock()
	defer ro.mu.Unlock()
	ro.of(node).chunks += step
}

func (ro *roster) hasChunks(node int) bool {
	ro.mu.Lock()
	defer ro.mu.Unlock()
	return ro.of(node).chunks > 0
}

// addLate counts a late reply in or out.
func (ro *roster) addLate(node, step int) {
	ro.mu.Lock()
	defer ro.mu.Unlock()
	ro.of(node).late += step
	ro.late += step
}

func (ro *roster) noteAsked(read *delegatedRead, now time.Time) {
	ro.mu.Lock()
	defer ro.mu.Unlock()
	ro.of(read.reader).owed[read] = now
}

func (ro *roster) giveUp(read *delegatedRead) {
	ro.mu.Lock()
	defer ro.mu.Unlock()
	s := ro.of(read.reader)
	if _, owes := s.owed[read]; owes {
		s.givenUp[read] = true
	}
}

// noteAnswered is told how each read ends, however late. A chunk ends its reader's rest, unless others still hang there.
func (ro *roster) noteAnswered(read *delegatedRead, hasChunk bool) {
	ro.mu.Lock()
	defer ro.mu.Unlock()
	s := ro.of(read.reader)
	delete(s.owed, read)
	delete(s.givenUp, read)
	if hasChunk && len(s.givenUp) == 0 {
		s.rest, s.restEnds = 0, time.Time{}
	}
}

// owedFrom counts the reads that a node owes, and was asked for by some time.
func (ro *roster) owedFrom(node int, by time.Time) (count int) {
	ro.mu.Lock()
	defer ro.mu.Unlock()
	for _, asked := range ro.of(node).owed {
		if !asked.After(by) {
			count++
		}
	}
	return count
}

// rest has other readers take a node's share, for least or longer.
func (ro *roster) rest(node int, least time.Duration, now time.Time, why error) {
	ro.mu.Lock()
	s := ro.of(node)
	isFirst := !s.reported
	s.reported = true
	if !now.Before(s.restEnds) {
		s.rest = min(max(4*s.rest, least), longestRest)
		s.restEnds = now.Add(s.rest)
	}
	ro.mu.Unlock()
	if isFirst {
		slog.Warn("a reader of storage has failed or is slow, and others take its share for a while", "node", node, "why", why)
	}
}
