// Package remember is the root's side of a launch's memory (see package memory). It saves
// operations on what the memory has, and has a [Writer] add what the job fetches besides.
package remember

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"kestrel.example/treecache/internal/image/kept"
	"kestrel.example/treecache/internal/image/memory"
	"kestrel.example/treecache/internal/image/pack"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/buffer"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/prefetch/trace"
	"kestrel.example/treecache/internal/storage"
	"kestrel.example/treecache/internal/sys/timed"
	"kestrel.example/treecache/internal/view"
)

// A Reader is a storage.Reader that remembers. It is safe for concurrent use.
type Reader struct {
	*storage.Reader
	// Send takes a batch to the job's Writer. It must be set before a memory is opened.
	Send func(_ context.Context, batch []byte) error

	spec  *job.Spec
	packs *kept.Store
	// earlier is empty until Open has returned. No fetch waits for that, since Open fetches too.
	earlier atomic.Pointer[earlier]
	opening sync.Once
	// stalled is set once the memory's storage has failed to answer in time.
	stalled atomic.Bool
	// started is set once ranks may run. Until then the root fetches for itself, whatever is remembered.
	started atomic.Bool
	// wanted has the names in each directory whose attributes the job's order will ask for.
	wanted atomic.Pointer[map[string][]string]
	served atomic.Int64
	// added counts the bytes of content that the memory writer has been told of.
	added    atomic.Int64
	roster   roster
	listings listings
	linked   linkedInput
}

// earlier is what earlier launches left, and the way to add to it.
type earlier struct {
	memory.Memory
	// hints returns the program's trace and roster, once they have been read. Either may be empty.
	hints func() (*trace.Trace, []item.Key)
	feed  *feed
}

// NewReader returns live with the memory that spec names, which may be none.
func NewReader(live *storage.Reader, spec *job.Spec) *Reader {
	r := &Reader{Reader: live, spec: spec, roster: roster{file: rosterFile(spec)}, listings: listings{file: listingsFile(spec), instant: spec.Instant}}
	r.earlier.Store(&earlier{hints: func() (*trace.Trace, []item.Key) { return new(trace.Trace), nil }})
	r.packs = kept.New(spec.Memory.Packs, spec.Memory.PacksSize)
	r.wanted.Store(new(map[string][]string))
	return r
}

// Open reads the memory through the job's cache, and begins to remember. It does so only once.
func (r *Reader) Open(ctx context.Context, cache view.Items) {
	r.opening.Do(func() {
		m := r.spec.Memory
		opening, cancel := context.WithTimeout(ctx, memory.Patience(r.spec))
		defer cancel()
		if m.Dir == "" && len(m.Snapshots) == 0 {
			return
		}
		live, err := view.Live(opening, cache)
		if err != nil {
			return
		}
		e := &earlier{hints: sync.OnceValues(func() (*trace.Trace, []item.Key) {
			ctx, cancel := context.WithTimeout(ctx, memory.Patience(r.spec))
			defer cancel()
			traced, _ := memory.ReadFile(ctx, live, m.Trace) // the job can do without either
			listed, _ := memory.ReadFile(ctx, live, r.roster.file)
			return trace.Decode(traced).Within(r.spec.Traces), r.roster.unpack(listed)
		})}
		go e.hints()
		var reading sync.WaitGroup
		defer reading.Wait()
		reading.Go(func() {
			packed, _ := memory.ReadFile(opening, live, r.listings.file)
			r.listings.unpack(packed)
		})
		if e.Memory, err = memory.Open(opening, live, m); err != nil {
			slog.Warn("part of the launch memory cannot be used; `treecache memory --clear` removes it", "err", err)
		}
		if opening.Err() == nil && m.Dir != "" { // or else it cannot tell what is new
			e.feed = &feed{ctx: ctx, send: r.Send, used: e.Used}
		}
		r.earlier.Store(e)
	})
}

// Finish tells the memory writer of all that it has yet to hear of, and has it flush.
func (r *Reader) Finish(ctx context.Context) {
	if c := r.earlier.Load().feed; c != nil {
		var saving sync.WaitGroup
		saving.Go(r.roster.save)
		saving.Go(r.listings.save)
		c.deliver(ctx, true)
		saving.Wait()
	}
}

// Uses returns what a fetch of key shows that ranks use.
// Nodes decode remembered chunks by themselves, so a file's attributes stand for them all.
func (r *Reader) Uses(key item.Key) []item.Key {
	if r.inMemory(key.Path) {
		return nil
	}
	var records memory.Records
	if key.Kind == item.KindStat || key.Kind == item.KindEntry {
		records = r.earlier.Load().Find(key.Path)
	}
	if !records.HasFile() {
		return []item.Key{key}
	}
	keys := []item.Key{item.EntryOf(key.Path)}
	for _, rec := range records {
		if rec.Entry.Size > item.ChunkSize {
			for _, index := range rec.Chunks() {
				keys = append(keys, item.ChunkOf(key.Path, index))
			}
		}
	}
	return keys
}

// SavedNames is memory.Memory's.
func (r *Reader) SavedNames(dir string) (item.Listing, bool) { return r.earlier.Load().SavedNames(dir) }

// Served returns how many entries the memory has saved storage from reading.
func (r *Reader) Served() int64 { return r.served.Load() }

func (r *Reader) inSoftware(name string) bool {
	return r.spec.Memory.Keeps(name) && !r.linked.holds(name)
}

func (r *Reader) inMemory(name string) bool { return r.spec.Memory.Holds(name) }

// Entry is storage.Reader's.
func (r *Reader) Entry(ctx context.Context, req storage.EntryRequest, buf []byte) (item.Answer, error) {
	if r.inMemory(req.Path) {
		return r.unlessStalled(buf, func(buf []byte) (item.Answer, error) { return r.Reader.Entry(ctx, req, buf) })
	}
	if isUnused(ctx) {
		return r.Reader.Entry(ctx, req, buf)
	}
	if !r.inSoftware(req.Path) {
		answer, err := r.Reader.Entry(ctx, req, buf)
		if entry, _ := answer.Entry(); entry.IsSymlink() {
			r.noteLink(req.Path, entry.Target)
		}
		return answer, err
	}
	e := r.earlier.Load()
	// Whoever asks for a remembered file's content has failed to get it from the memory.
	records := e.Find(req.Path)
	if len(records) > 0 && (!req.Inline || !records[0].Entry.IsFile()) {
		req.Known = records[0].Entry
	}
	answer, err := r.Reader.Entry(ctx, req, buf)
	entry, refusal := answer.Entry()
	if err != nil || refusal != nil {
		return answer, err
	}
	if entry.IsFile() {
		r.roster.add(req.Path)
	} else if entry.IsSymlink() {
		r.noteLink(req.Path, entry.Target)
	}
	switch {
	case entry.IsDir():
	case len(records.Validate(entry)) > 0 && len(answer.Body) == 0:
		r.served.Add(1)
	default:
		answer.Compressible = r.add(fetched{item.EntryOf(req.Path), entry, len(answer.Body)})
	}
	return answer, nil
}

// Range is storage.Reader's.
func (r *Reader) Range(ctx context.Context, key item.Key, file item.Entry, buf []byte) (item.Answer, error) {
	if r.inMemory(key.Path) {
		return r.unlessStalled(buf, func(buf []byte) (item.Answer, error) { return r.keptOrRead(ctx, key, file, buf) })
	}
	answer, err := r.keptOrRead(ctx, key, file, buf)
	if err == nil && answer.Errno == 0 && key.Kind == item.KindChunk && r.inSoftware(key.Path) && !isUnused(ctx) {
		answer.Compressible = r.add(fetched{key, file, len(answer.Body)})
	}
	return answer, err
}

// ListingInRuns is storage.Reader's. Names are always read anew, since no stamp is sure to show that they have changed.
func (r *Reader) ListingInRuns(ctx context.Context, dir string, entry item.Entry, runs storage.Runs) (item.Dirents, error) {
	if !runs.OnlyIfMany || !r.inSoftware(dir) {
		return r.Reader.ListingInRuns(ctx, dir, entry, runs)
	}
	if len(r.earlier.Load().Find(dir)) > 0 {
		runs.Wanted = (*r.wanted.Load())[dir]
	}
	lasting, emit := r.Lasting(dir, entry), runs.Emit
	runs.Known = func(names item.Dirents) bool {
		return lasting && (r.listings.known(hashListing(dir, entry, names)) || r.earlier.Load().HasListing(dir, entry, names))
	}
	if emit != nil {
		runs.Emit = func(run item.Dirents, reached storage.Bookmark) error {
			lasting = false // what is left is no whole listing
			return emit(run, reached)
		}
	}
	names, err := r.Reader.ListingInRuns(ctx, dir, entry, runs)
	if err == nil && lasting {
		r.listings.add(hashListing(dir, entry, names))
	}
	return names, err
}

// Probe is storage.Reader's. If the memory's storage has stalled, the read that follows says so.
func (r *Reader) Probe(ctx context.Context, name string, known item.Entry) error {
	if !r.inMemory(name) {
		return r.Reader.Probe(ctx, name, known)
	}
	_, err := r.unlessStalled(nil, func([]byte) (item.Answer, error) { return item.Answer{}, r.Reader.Probe(ctx, name, known) })
	return err
}

// MountPoints is storage.Reader's. A root need not hand over for the memory's mount.
func (r *Reader) MountPoints(paths []string) []string {
	return r.Reader.MountPoints(slices.DeleteFunc(slices.Clone(paths), r.inMemory))
}

// unlessStalled makes a call about one of the memory's own files. The job can do without
// those, so where storage stalls or fails, they are refused. That frees the root's turn at
// storage, and is published, so that no node and no later root waits for the file again.
func (r *Reader) unlessStalled(buf []byte, call func(buf []byte) (item.Answer, error)) (item.Answer, error) {
	if !r.stalled.Load() {
		own := buffer.Get() // a call that is left to run on keeps it
		answer, err := timed.Call(memory.Patience(r.spec), func() (item.Answer, error) { return call(own[:]) })
		if !errors.Is(err, context.DeadlineExceeded) {
			defer own.Release()
			answer.Body = append(buf[:0], answer.Body...)
			return answer, err
		}
		if r.stalled.CompareAndSwap(false, true) {
			slog.Warn("the job goes on without its launch memory, whose storage does not answer", "dir", r.spec.Memory.Dir)
		}
	}
	return (&item.Refusal{Errno: syscall.EIO, Reason: fmt.Sprintf("the storage of %q does not answer", r.spec.Memory.Dir)}).Answer(), nil
}

// add tells the memory writer of f, if that is new and will last. It reports whether f should travel in the frames that the memory will have.
func (r *Reader) add(f fetched) (compressible bool) {
	const usualRatio = 3
	e := r.earlier.Load()
	again := !r.started.Load() && len(e.Find(f.key.Path).Validate(f.entry)) > 0
	if e.feed == nil || again || !r.Lasting(f.key.Path, f.entry) {
		return false
	}
	e.feed.add(f)
	// What outgrows any memory is most likely input that lies among the software.
	return r.added.Add(int64(f.length))/usualRatio < r.spec.Memory.Size && f.length > pack.Shared
}
