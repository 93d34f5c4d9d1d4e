package window

import "container/list"

// A Priority orders work, lowest value first. Each has the room that those before it
// leave, and so is never held up by later ones.
type Priority uint8

// Exempt work starts at once, and takes no room.
const Exempt Priority = 0

// priorities is how many there are.
const priorities = 6

// A Queue holds work by key, and starts it in order of priority while what is under way costs less than a limit.
// It is ready to use when zero, and must not be copied.
type Queue[K comparable, V any] struct {
	all     map[K]*work[V]
	waiting [priorities]list.List // of *work[V]
	used    [priorities]int
	open    int
}

type work[V any] struct {
	value    V
	priority Priority
	cost     int
	// place is nil once the work has started.
	place *list.Element
}

// Push puts work at the end of its priority's line, in place of any with the same key.
func (q *Queue[K, V]) Push(key K, value V, p Priority, cost int) {
	if q.Leave(key); q.all == nil {
		q.all = map[K]*work[V]{}
	}
	next := &work[V]{value: value, priority: p, cost: cost}
	q.all[key], next.place = next, q.waiting[p].PushBack(next)
}

// Start begins the work whose turn it is, if there is any room. So work of any cost can start.
func (q *Queue[K, V]) Start(limit int) (value V, ok bool) {
	for p := range Priority(priorities) {
		if p != Exempt {
			limit -= q.used[p]
		}
		if line := &q.waiting[p]; line.Len() > 0 && (limit > 0 || p == Exempt) {
			next := line.Remove(line.Front()).(*work[V])
			next.place = nil
			q.used[p] += next.cost
			q.open++
			return next.value, true
		}
	}
	return value, false
}

// Leave takes work out, whether it waits, is under way, or is not there.
func (q *Queue[K, V]) Leave(key K) {
	switch old := q.all[key]; {
	case old == nil:
	case old.place != nil:
		q.waiting[old.priority].Remove(old.place)
	default:
		q.used[old.priority] -= old.cost
		q.open--
	}
	delete(q.all, key)
}

// Waive has all work that is under way take no room.
func (q *Queue[K, V]) Waive() {
	for _, w := range q.all {
		if w.place == nil {
			w.cost = 0
		}
	}
	clear(q.used[:])
}

// Started reports whether key's work is under way.
func (q *Queue[K, V]) Started(key K) bool { return q.all[key] != nil && q.all[key].place == nil }

// Len counts all work.
func (q *Queue[K, V]) Len() int { return len(q.all) }

// Waiting counts the work that has yet to start.
func (q *Queue[K, V]) Waiting() int { return len(q.all) - q.open }
