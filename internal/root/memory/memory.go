// Package memory keeps what a launch read of its software, for the next launch.
//
// Nothing in it is trusted to be current. A [Reader] has storage prove every entry
// as usual, but without reading it. If the inode is the one that was remembered, and
// its change time has not moved, its content, names or target come from the memory.
// So a memory that is old, damaged or out of reach costs time and nothing else.
//
// A memory is two files. The data file is frames of compressed content, and only
// grows. The index says what is in which frame, and is replaced whole.
package memory

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/root/storage"
)

// patience is how long a launch waits for its memory before it does without.
const patience = 5 * time.Second

// mostRanges is the most ranges of saved snapshots in an order that is followed. A launch
// that reads more has them unpacked, and the next may want few of them.
const mostRanges = 512

// A Reader is a storage.Reader that remembers. It is safe for concurrent use.
type Reader struct {
	*storage.Reader
	spec job.Memory
	// earlier waits for what earlier launches left.
	earlier func() *recall
	writer  *writer
	served  atomic.Int64
}

// current is the Reader of this process, which has at most one root.
var current atomic.Pointer[Reader]

// NewReader returns live with the memory that spec names, which may be none. It
// touches no file until it is used.
func NewReader(live *storage.Reader, spec job.Memory) *Reader {
	r := &Reader{Reader: live, spec: spec, writer: newWriter(spec)}
	r.earlier = sync.OnceValue(func() *recall { return openRecall(spec) })
	current.Store(r)
	return r
}

// Finish is Flush for this process's Reader, if it has one.
func Finish() {
	if r := current.Load(); r != nil {
		r.Flush()
	}
}

// Flush writes what is yet to be written, or as much as it can in about a second.
// Without it that happens soon after fetching comes to rest.
func (r *Reader) Flush() { r.writer.flush() }

// Order returns what earlier launches of this program fetched of its software, in
// order, as far as it fits in so many bytes.
func (r *Reader) Order(room int64) []item.Key {
	if r.spec.File == "" {
		return nil
	}
	earlier := r.earlier()
	order := slices.DeleteFunc(slices.Clone(earlier.order), r.inSnapshot)
	if len(earlier.order)-len(order) <= mostRanges {
		order = earlier.order
	}
	for i, key := range order {
		if r.inSnapshot(key) {
			room -= item.ChunkSize
		} else if n := earlier.inodes[key.Path]; n != nil {
			if key.Kind == item.KindEntry && n.entry.Size <= item.ChunkSize {
				key.Kind = item.KindChunk
			}
			room -= int64(n.parts[part{key.Kind, key.Index}].length)
		}
		if room < 0 {
			return order[:i]
		}
	}
	return order
}

func (r *Reader) inSnapshot(key item.Key) bool { return slices.Contains(r.spec.Snapshots, key.Path) }

// Served returns how many items have come from the memory.
func (r *Reader) Served() int64 { return r.served.Load() }

func (r *Reader) covers(path string) bool { return job.WithinAny(path, r.spec.Dirs) }

// Entry is storage.Reader's.
func (r *Reader) Entry(ctx context.Context, req storage.EntryRequest, buf []byte) (item.Answer, error) {
	if !r.covers(req.Path) {
		return r.Reader.Entry(ctx, req, buf)
	}
	was := r.earlier().entry(req.Path)
	inline := req.Inline && was.IsFile() && was.Size <= item.ChunkSize
	var content []byte
	known := was.Mode != 0
	if inline && was.Size > 0 {
		content, known = r.earlier().read(item.ChunkOf(req.Path, 0), was)
	}
	if known {
		req.Known = was
	}
	answer, err := r.Reader.Entry(ctx, req, buf)
	e, refusal := answer.Entry()
	switch {
	case err != nil || refusal != nil:
	case known && storage.Same(was, e):
		e.Inline = inline
		answer = item.Answer{Meta: e.Append(nil), Body: append(buf[:0], content...)}
		r.recalled(item.EntryOf(req.Path))
	default:
		r.learn(item.EntryOf(req.Path), e, answer.Body)
	}
	return answer, err
}

// Range is storage.Reader's.
func (r *Reader) Range(ctx context.Context, key item.Key, file item.Entry, buf []byte) (item.Answer, error) {
	if r.inSnapshot(key) && key.Kind == item.KindChunk && !r.earlier().ordered[key] {
		r.writer.add(lesson{key: key, ordered: true})
	}
	if !r.covers(key.Path) {
		return r.Reader.Range(ctx, key, file, buf)
	}
	if content, ok := r.earlier().read(key, file); ok {
		r.recalled(key)
		return item.Answer{Body: append(buf[:0], content...)}, nil
	}
	answer, err := r.Reader.Range(ctx, key, file, buf)
	if err == nil && answer.Errno == 0 {
		r.learn(key, file, answer.Body)
	}
	return answer, err
}

// Listing is storage.Reader's. Only one of a single page is remembered.
func (r *Reader) Listing(ctx context.Context, path string, dir item.Entry) (item.Listing, error) {
	if !r.covers(path) {
		return r.Reader.Listing(ctx, path, dir)
	}
	key := item.ListingOf(path, 0)
	if names, ok := r.earlier().read(key, dir); ok {
		r.recalled(key)
		page := item.Listing(nil).Pages(true)[0]
		page.Body = names
		listing, err := item.ReadListing(path, func(item.Key) (item.Answer, error) { return page, nil })
		r.Expect(ctx, path, dir, r.earlier().wanted[path], len(listing))
		return listing, err
	}
	names, err := r.Reader.Listing(ctx, path, dir)
	if pages := names.Pages(true); err == nil && len(pages) == 1 {
		r.learn(key, dir, pages[0].Body)
	}
	return names, err
}

func (r *Reader) recalled(key item.Key) {
	r.served.Add(1)
	if r.earlier().lacks(key) {
		r.writer.add(lesson{key: key, ordered: true})
	}
}

// learn remembers what storage has just given for key, of the inode e.
func (r *Reader) learn(key item.Key, e item.Entry, content []byte) {
	l := lesson{key: key, ordered: r.earlier().lacks(key)}
	if r.Lasting(key.Path, e) && (key.Kind != item.KindEntry || !e.IsDir()) {
		l.entry, l.content, l.damaged = e, slices.Clone(content), r.earlier().isDamaged
	} else if !l.ordered {
		return
	}
	r.writer.add(l)
}

// within returns what get does, unless that takes longer than patience.
func within[T any](get func() (T, error)) (T, error) {
	type result struct {
		value T
		err   error
	}
	done := make(chan result, 1)
	go func() {
		value, err := get()
		done <- result{value, err}
	}()
	select {
	case r := <-done:
		return r.value, r.err
	case <-time.After(patience):
		var zero T
		slog.Warn("the launch goes on without its memory, whose storage does not answer")
		return zero, context.DeadlineExceeded
	}
}
