package memory

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/sys/timed"
	"kestrel.example/treecache/internal/view"
)

// Items is a node's cache with the job's memory in front of it. Of a remembered file it
// asks the cache only for a validation, or else for attributes, and decodes the content itself. It gives the
// answers that the cache would, so a node that cannot open the memory agrees with the rest.
type Items struct {
	cache view.Items
	spec  *job.Spec
	// open returns once there has been an attempt to set opened, which is empty until then.
	open   func()
	opened atomic.Pointer[Memory]
	// These are set by Expect. accepted marks the runs whose validations have come.
	runs     Runs
	accepted []atomic.Bool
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
	_, _ = timed.Call(Patience(m.spec), func() (any, error) {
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

// validated returns the records of path that its attributes have shown to be current.
func (m *Items) validated(path string) []Record {
	return slices.DeleteFunc(m.memory(path).Find(path), func(r Record) bool { return !r.segment.validated[r.number].Load() })
}

// Expect is told the paths that ranks will probably use, in order. From then on the node takes each validation as
// the root makes it, so that ranks which go in another order need an item only for what they come to first.
func (m *Items) Expect(ctx context.Context, paths []string) {
	m.runs = m.opened.Load().Runs(m.spec, paths)
	m.accepted = make([]atomic.Bool, m.runs.Len())
	go func() {
		for number := range m.runs.Len() {
			m.awaitValidation(item.WithUrgency(ctx, item.Idle), number)
		}
	}()
}

// Validate waits for the validations of some of the paths that Expect was given.
func (m *Items) Validate(ctx context.Context, first, count int) {
	var validations sync.WaitGroup
	for number := first / runLength; number*runLength < first+count; number++ {
		validations.Go(func() { m.awaitValidation(ctx, number) })
	}
	validations.Wait()
}

func (m *Items) awaitValidation(ctx context.Context, number int) {
	if m.accepted[number].Load() {
		return
	}
	if run := m.runs.Run(number); len(run.Questions) > 0 {
		validation, err := m.cache.Whole(ctx, run.Key)
		if err != nil {
			return // each name is then asked for alone
		}
		run.accept(validation)
	}
	m.accepted[number].Store(true)
}

// Whole returns an item of the cache. A file's attributes validate its records on the way.
func (m *Items) Whole(ctx context.Context, key item.Key) (item.Answer, error) {
	if key.Kind != item.KindStat {
		return m.cache.Whole(ctx, key)
	}
	if e, ok := attributes(m.validated(key.Path)); ok {
		return item.Answer{Meta: e.Append(nil)}, nil
	}
	answer, err := m.cache.Whole(ctx, key)
	if err == nil {
		e, _ := answer.Entry() // no record matches a refusal
		m.memory(key.Path).Find(key.Path).Validate(e)
	}
	return answer, err
}

// attributes returns what live storage has for a path, if its current records are known to have just that.
func attributes(current []Record) (_ item.Entry, known bool) {
	if len(current) == 0 {
		return item.Entry{}, false
	}
	return current[0].Entry, current[0].segment.exact[current[0].number].Load()
}

// Entry returns the attributes that live storage has for path.
func (m *Items) Entry(ctx context.Context, path string) (item.Entry, error) {
	current := m.validated(path)
	e, known := attributes(current)
	if !known {
		if !m.memory(path).Find(path).HasFile() {
			return m.cache.Entry(ctx, path)
		}
		answer, err := m.Whole(ctx, item.StatOf(path))
		if err != nil {
			return item.Entry{}, err
		}
		if e, err = answer.Entry(); err != nil { // the job may have fetched the file before it changed
			return m.cache.Entry(ctx, path)
		}
		current = m.validated(path)
	}
	if len(current) == 0 {
		return m.cache.Entry(ctx, path)
	}
	_, e.Inline = locate(current, item.EntryOf(path))
	return e, nil
}

// ReadAt reads from the memory what it holds, and else, or if that fails, from the cache.
func (m *Items) ReadAt(ctx context.Context, key item.Key, p []byte, off int) error {
	current := m.validated(key.Path)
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
	keys, current := []item.Key{key}, m.validated(key.Path)
	if s, ok := locate(current, key); ok {
		keys = s.chunks()
	} else if key.Kind == item.KindEntry {
		keys = m.memory(key.Path).Sources(key)
	}
	for _, k := range keys {
		if k.Kind != item.KindStat || len(current) == 0 {
			m.cache.Prefetch(k)
		}
	}
}
