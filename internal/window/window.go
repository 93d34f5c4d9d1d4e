// Package window is flow control: work waits in order of priority, and starts while what
// is under way costs less than a limit. It has no clock or lock, and chooses no limit.
package window

import "container/list"

// A Priority orders work, lowest value first. Each has the room that those before it
// leave, and so is never held up by later ones.
type Priority uint8

// Exempt work starts at once, and takes no room.
const Exempt Priority = 0

// priorities is how many there are.
const priorities = 6

// A Window holds work by key. It is ready to use when zero, and must not be copied.
type Window[K comparable, V any] struct {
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
func (w *Window[K, V]) Push(key K, value V, p Priority, cost int) {
	if w.Leave(key); w.all == nil {
		w.all = map[K]*work[V]{}
	}
	next := &work[V]{value: value, priority: p, cost: cost}
	w.all[key], next.place = next, w.waiting[p].PushBack(next)
}

// Start begins the work whose turn it is, if there is any room. So work of any cost can start.
func (w *Window[K, V]) Start(limit int) (value V, ok bool) {
	for p := range Priority(priorities) {
		if p != Exempt {
			limit -= w.used[p]
		}
		if line := &w.waiting[p]; line.Len() > 0 && (limit > 0 || p == Exempt) {
			next := line.Remove(line.Front()).(*work[V])
			next.place = nil
			w.used[p] += next.cost
			w.open++
			return next.value, true
		}
	}
	return value, false
}

// Leave takes work out, whether it waits, is under way, or is not there.
func (w *Window[K, V]) Leave(key K) {
	switch old := w.all[key]; {
	case old == nil:
	case old.place != nil:
		w.waiting[old.priority].Remove(old.place)
	default:
		w.used[old.priority] -= old.cost
		w.open--
	}
	delete(w.all, key)
}

// Started reports whether key's work is under way.
func (w *Window[K, V]) Started(key K) bool { return w.all[key] != nil && w.all[key].place == nil }

// Len counts all work.
func (w *Window[K, V]) Len() int { return len(w.all) }

// Waiting counts the work that has yet to start.
func (w *Window[K, V]) Waiting() int { return len(w.all) - w.open }
