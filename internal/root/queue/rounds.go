package queue

import (
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/storage"
)

// On storage that goes by paths, an answer is validated only by looks at the directories above it, and one look serves
// every answer that came before it began. So a call gives up its place when storage has answered it, and waits
// for a round of looks, while storage has other work that is as urgent. See journal/shared-looks.md.

// longestGathering is the most that an answer of each urgency waits for its round to begin. What is
// fetched ahead is often a link in a chain, such as a directory, and a chain waits at each link.
var longestGathering = [...]time.Duration{
	item.Demand: 10 * time.Millisecond,
	item.Ahead:  50 * time.Millisecond,
	item.Idle:   500 * time.Millisecond,
	Filler:      500 * time.Millisecond,
}

const (
	// A round of goodRound answers is worth beginning while storage still has others, and one of fullRound always begins.
	goodRound, fullRound = 64, 1024
	// fewLooks may be under way in a round however small the window is, so that one deep way takes one round trip.
	fewLooks = 8
	// roundPatience is the least time for which a round waits on looks that hang. Its answers then look for themselves.
	roundPatience = time.Second
)

// A Round is the looks for the answers of some calls.
type Round struct {
	storage.Round
	Calls []*Call
}

// A gathering is the answers of one urgency whose round has yet to begin, oldest first.
type gathering struct {
	calls
	weight int64
}

func (g *gathering) remove(c *Call) {
	g.Remove(c.place)
	g.weight -= c.weight
}

// Gather has c, which storage has answered with so many bytes, give up its place and wait for a round.
// It reports false, and does nothing, if too much waits already. That would be lost with the root.
func (q *Queue) Gather(c *Call, way storage.Way, bytes int, now time.Time) bool {
	weight := int64(max(bytes, leastWeight))
	if q.unchecked+weight > q.MaxUnkept/2 {
		return false
	}
	q.Leave(c, now)
	q.unchecked += weight
	c.Way, c.weight = way, weight
	if c.Check { // it is of no use before the rest of its run
		c.Urgency = min(c.Urgency+1, Filler)
	}
	c.gather(now)
	return true
}

func (c *Call) gather(now time.Time) {
	g := &c.mount.gatherings[c.Urgency]
	c.stage, c.gathered, c.place = gathered, now, g.PushBack(c)
	g.weight += c.weight
}

// beginRounds begins the round that is due, if any. It takes all more urgent answers along.
func (q *Queue) beginRounds(m *mount, now time.Time, ready *Ready) {
	for _, u := range []item.Urgency{Filler, item.Idle, item.Ahead, item.Demand} {
		oldest := m.gatherings[u].first()
		if oldest == nil {
			continue
		}
		if due := oldest.gathered.Add(q.gatherTime(m, u)); now.Before(due) {
			ready.wakeBy(due)
		} else {
			ready.Rounds = append(ready.Rounds, m.round(u))
		}
	}
}

// gatherTime returns how long the answers that are at least so urgent are to wait for others.
func (q *Queue) gatherTime(m *mount, urgency item.Urgency) time.Duration {
	var answers, queued, out int
	var weight int64
	for u := range urgency + 1 {
		answers += m.gatherings[u].Len()
		weight += m.gatherings[u].weight
		queued += m.waiting[u][lookup].Len() + m.waiting[u][check].Len()
		out += m.outOf[u][lookup] + m.outOf[u][check]
	}
	switch {
	case queued+out == 0, answers >= fullRound, weight >= q.MaxUnkept/4:
		return 0
	case queued == 0: // storage has room for more than askers have left
		return min(longestGathering[urgency], longestGathering[item.Ahead])
	case answers >= max(2*(queued+out), goodRound):
		// Askers have only so much under way. Once answered they ask again, before storage runs out of their work.
		return 0
	}
	return longestGathering[urgency]
}

// round takes the answers that are at least so urgent, and all others from their directories.
func (m *mount) round(urgency item.Urgency) (r Round) {
	r.AtOnce = int(min(max(2*m.calls.Size(), fewLooks), m.calls.Max)) // beside the window, which may stay full for as long as the round
	r.Patience = max(roundPatience, m.calls.UsualWait())
	r.Urgent = m.gatherings[item.Demand].Len() > 0
	ways := map[storage.Way]bool{}
	for u := range Filler + 1 {
		g := &m.gatherings[u]
		for place := g.Front(); place != nil; {
			c := place.Value.(*Call)
			place = place.Next()
			if u <= urgency || ways[c.Way] {
				g.remove(c)
				c.stage, ways[c.Way] = inRound, true
				r.Calls, r.Ways = append(r.Calls, c), append(r.Ways, c.Way)
			}
		}
	}
	return r
}
