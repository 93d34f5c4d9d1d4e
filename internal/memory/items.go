package memory

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/view"
)

// Items is a node's cache with the job's memory in front of it. Of a remembered file it
// asks the cache only for attributes, and decodes the content itself. It gives the
// answers that the cache would, so a node that cannot open the memory agrees with the rest.
type Items struct {
	cache view.Items
	spec  *job.Spec
	// open returns once there has been an attempt to set opened, which is empty until then.
	open   func()
	opened atomic.Pointer[Memory]
}

// NewItems puts spec's memory in front of cache, and begins to open it.
func NewItems(ctx context.Context, cache view.Items, spec *job.Spec) *Items {
	m := &Items{cache: cache, spec: spec}
	m.opened.Store(new(Memory))
	var opening sync.Mutex
	m.open = func() {
		opening.Lock()
		defer opening.Unlock()
		if len(*m.opened.Load()) > 0 || len(spec.Memory.Dirs) == 0 {
			return
		}
		if live, err := view.Live(ctx, cache); err == nil {
			memory, _ := Open(ctx, live, spec.Memory) // the root tells of any trouble
			m.opened.Store(&memory)
		}
	}
	go m.open()
	return m
}

// AwaitOpen is called at the job's start. It waits only so long for the memory, which is used once it has opened.
func (m *Items) AwaitOpen() {
	_, _ = Within(Patience(m.spec), func() (any, error) {
		m.open() // again, since the job may have had no root at first
		return nil, nil
	})
}

// memory returns the memory, or none for a path that it cannot have.
func (m *Items) memory(path string) Memory {
	if !job.WithinAny(path, m.spec.Memory.Dirs) {
		return nil
	}
	return *m.opened.Load()
}

// proved returns the records of path that its attributes have shown to be current.
func (m *Items) proved(path string) []Record {
	return slices.DeleteFunc(m.memory(path).Find(path), func(r Record) bool { return !r.segment.proved[r.number].Load() })
}

// Whole returns an item of the cache. A file's attributes prove its records on the way.
func (m *Items) Whole(ctx context.Context, key item.Key) (item.Answer, error) {
	answer, err := m.cache.Whole(ctx, key)
	if key.Kind == item.KindStat && err == nil {
		e, _ := answer.Entry() // no record matches a refusal
		m.memory(key.Path).Prove(key.Path, e)
	}
	return answer, err
}

// Prove waits until a remembered file has been checked, which takes no fetch. It does nothing for any other path.
func (m *Items) Prove(ctx context.Context, path string) {
	if m.memory(path).HasFile(path) {
		_, _ = m.Whole(ctx, item.StatOf(path)) // whoever needs the file will meet any failure
	}
}

// Entry returns the attributes that live storage has for path.
func (m *Items) Entry(ctx context.Context, path string) (item.Entry, error) {
	if !m.memory(path).HasFile(path) {
		return m.cache.Entry(ctx, path)
	}
	answer, err := m.Whole(ctx, item.StatOf(path))
	e, refusal := answer.Entry()
	if err := cmp.Or(err, refusal); err != nil {
		return item.Entry{}, err
	}
	current := m.proved(path)
	if len(current) == 0 {
		return m.cache.Entry(ctx, path)
	}
	_, e.Inline = locate(current, item.EntryOf(path))
	return e, nil
}

// ReadAt reads from the memory what it holds, and else, or if that fails, from the cache.
func (m *Items) ReadAt(ctx context.Context, key item.Key, p []byte, off int) error {
	current := m.proved(key.Path)
	if s, ok := locate(current, key); ok {
		// A caller who has no time left may have asked only for what is at hand.
		if err := m.read(ctx, s, p, off); err == nil || ctx.Err() != nil {
			return err
		}
	}
	if len(current) > 0 && current[0].Entry.Size <= item.ChunkSize {
		// Only the cache's own entry says which item has a small file's content.
		e, err := m.cache.Entry(ctx, key.Path)
		if err != nil {
			return err
		}
		key.Kind = item.KindChunk
		if e.Inline {
			key.Kind = item.KindEntry
		}
	}
	return m.cache.ReadAt(ctx, key, p, off)
}

// read fills p from an offset of s or, if p is empty, waits for all of s.
func (m *Items) read(ctx context.Context, s span, p []byte, off int) error {
	if len(p) > 0 {
		return s.ReadStream(ctx, p, s.start+int64(off))
	}
	for _, chunk := range s.chunks() {
		if err := m.cache.ReadAt(ctx, chunk, nil, 0); err != nil {
			return err
		}
	}
	return nil
}

// Prefetch starts to get what it will take to read key.
func (m *Items) Prefetch(key item.Key) {
	keys := []item.Key{key}
	if s, ok := locate(m.proved(key.Path), key); ok {
		keys = s.chunks()
	} else if key.Kind == item.KindEntry {
		keys = m.memory(key.Path).Sources(key)
	}
	for _, k := range keys {
		m.cache.Prefetch(k)
	}
}

// Within returns what call does, or context.DeadlineExceeded if that takes longer than limit.
// A call to stalled storage cannot be interrupted, so it is left to run on.
func Within[T any](limit time.Duration, call func() (T, error)) (T, error) {
	type result struct {
		value T
		err   error
	}
	done := make(chan result, 1)
	go func() {
		value, err := call()
		done <- result{value, err}
	}()
	select {
	case r := <-done:
		return r.value, r.err
	case <-time.After(limit):
		return *new(T), context.DeadlineExceeded
	}
}
