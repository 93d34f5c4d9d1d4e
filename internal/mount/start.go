package mount

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job/restart"
	"kestrel.example/treecache/internal/view"
)

// A start is the node's cache, with a record in front of it of all that the first mount process read before it served. By the time
// that another takes over, those items may be evicted and have no fetch left, the node may be cut off, or its cache process hang.
type start struct {
	view.Items
	note      restart.Note[answers]
	inherited bool
	over      atomic.Bool

	mu     sync.Mutex // guards record
	record answers
}

type answers map[question]item.Answer

// A question is a call of view.Items. Length is that of a read, or one of the constants.
type question struct {
	Key         item.Key
	Off, Length int
}

const entryOnly, wholeItem = -1, -2

func inheritStart(file *os.File, cache view.Items) *start {
	s := &start{Items: cache, note: restart.Note[answers]{File: file, Slot: restart.MountStart}}
	if s.record, s.inherited = s.note.Load(); !s.inherited {
		s.record = answers{}
	}
	return s
}

// end has all later questions go to the cache.
func (s *start) end() { s.over.Store(true) }

// bequeath keeps the record for later mount processes. Call it after end, once ranks may start.
func (s *start) bequeath() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.inherited {
		s.note.Save(func() answers { return s.record })
	}
	s.record = nil
}

func (s *start) answer(q question, ask func() (item.Answer, error)) (item.Answer, error) {
	s.mu.Lock()
	answer, known := s.record[q]
	if s.mu.Unlock(); known {
		return answer, nil
	}
	answer, err := ask()
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil && !s.inherited && !s.over.Load() {
		s.record[q] = answer
	}
	return answer, err
}

func (s *start) Entry(ctx context.Context, path string) (item.Entry, error) {
	if s.over.Load() {
		return s.Items.Entry(ctx, path)
	}
	answer, err := s.answer(question{item.EntryOf(path), 0, entryOnly}, func() (item.Answer, error) {
		e, err := s.Items.Entry(ctx, path)
		if refusal, ok := errors.AsType[*item.Refusal](err); ok {
			return refusal.Answer(), nil
		}
		return item.Answer{Meta: e.Append(nil)}, err
	})
	if err != nil {
		return item.Entry{}, err
	}
	return answer.Entry()
}

func (s *start) Whole(ctx context.Context, key item.Key) (item.Answer, error) {
	if s.over.Load() {
		return s.Items.Whole(ctx, key)
	}
	answer, err := s.answer(question{key, 0, wholeItem}, func() (item.Answer, error) { return s.Items.Whole(ctx, key) })
	answer.Body = slices.Clone(answer.Body)
	return answer, err
}

func (s *start) ReadAt(ctx context.Context, key item.Key, p []byte, off int) error {
	if s.over.Load() {
		return s.Items.ReadAt(ctx, key, p, off)
	}
	answer, err := s.answer(question{key, off, len(p)}, func() (item.Answer, error) {
		body := make([]byte, len(p))
		return item.Answer{Body: body}, s.Items.ReadAt(ctx, key, body, off)
	})
	copy(p, answer.Body)
	return err
}
