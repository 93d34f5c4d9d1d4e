// Package ordered has a map that remembers the order of insertion. The state
// machines use it as a queue, and wherever the random order of a Go map would
// make two runs differ.
package ordered

import "iter"

// A Map is ready to use when zero.
type Map[K comparable, V any] struct {
	index       map[K]*entry[K, V]
	first, last *entry[K, V]
}

type entry[K comparable, V any] struct {
	key        K
	value      V
	prev, next *entry[K, V]
}

// Len returns the number of keys.
func (m *Map[K, V]) Len() int { return len(m.index) }

// Get returns key's value, or the zero value.
func (m *Map[K, V]) Get(key K) (value V) {
	if e := m.index[key]; e != nil {
		value = e.value
	}
	return value
}

// Push makes key the newest, with the given value.
func (m *Map[K, V]) Push(key K, value V) {
	m.Delete(key)
	if m.index == nil {
		m.index = map[K]*entry[K, V]{}
	}
	e := &entry[K, V]{key: key, value: value, prev: m.last}
	if m.last != nil {
		m.last.next = e
	} else {
		m.first = e
	}
	m.index[key], m.last = e, e
}

// Delete removes key, if it is there.
func (m *Map[K, V]) Delete(key K) {
	e := m.index[key]
	if e == nil {
		return
	}
	delete(m.index, key)
	if e.prev != nil {
		e.prev.next = e.next
	} else {
		m.first = e.next
	}
	if e.next != nil {
		e.next.prev = e.prev
	} else {
		m.last = e.prev
	}
}

// Oldest returns the value that was pushed first, or the zero value.
func (m *Map[K, V]) Oldest() (value V) {
	if m.first != nil {
		value = m.first.value
	}
	return value
}

// Values returns the values, oldest first.
func (m *Map[K, V]) Values() []V {
	values := make([]V, 0, len(m.index))
	for e := m.first; e != nil; e = e.next {
		values = append(values, e.value)
	}
	return values
}

// All yields the entries, oldest first. The loop may change the map: it skips what
// is deleted or pushed meanwhile.
func (m *Map[K, V]) All() iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		entries := make([]*entry[K, V], 0, len(m.index))
		for e := m.first; e != nil; e = e.next {
			entries = append(entries, e)
		}
		for _, e := range entries {
			if m.index[e.key] == e && !yield(e.key, e.value) {
				return
			}
		}
	}
}
