package root

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"
	"syscall"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/buffer"
	"kestrel.example/treecache/internal/plan/imports"
	"kestrel.example/treecache/internal/root/ledger"
	"kestrel.example/treecache/internal/root/storage"
)

// ErrUnwanted is returned for an item that no rank waits for, when that would take
// a fetch which a rank may come to need.
var ErrUnwanted = errors.New("not worth another fetch from storage")

// A fetch is one item on its way from storage.
type fetch struct {
	key     item.Key
	urgency item.Urgency
	// source gives the items that this one is proved against.
	source source
	// near is the path of the nearest of those, and nearEntry its entry.
	near      string
	nearEntry item.Entry
	// row is an entry's row in its directory's listing, if there is one.
	row *item.Name
	// page is where a listing has come to.
	page uint32
}

// A read gets a fetch's answer from storage: for a listing, its last page. The
// read of an entry calls permit before it reads anything beyond attributes.
type read func(ctx context.Context, buf []byte, permit func() error) (item.Answer, error)

// obtain caches f's item, from storage only if the job has no copy.
func (r *Root) obtain(ctx context.Context, f *fetch) error {
	if f.key.Kind == item.KindListing {
		return r.obtainPage(ctx, f)
	}
	id := f.key.ID()
	for {
		if value, ok := r.ledger.Get(id); ok {
			return r.addPublished(f.key, value)
		}
		if r.cache.Has(f.key) {
			return nil
		}
		seen := r.ledger.Fetches(id)
		if !r.unwanted(f, seen) {
			if found, err := r.recover(f.key, seen); found || err != nil {
				return err
			}
		} else if seen > 0 && r.cache.Recover(r.ctx, f.key) {
			return nil
		}
		if answer, ok, err := r.derive(ctx, f); err != nil {
			return err
		} else if ok {
			return r.cache.Add(f.key, answer)
		}
		if refusal, ok := r.ledger.Get(refusalOf(f.key.Path)); ok && loadOf(f.key) == bandwidth {
			return r.addPublished(f.key, refusal)
		}
		if err := r.fromStorage(ctx, f, seen); !errors.Is(err, ledger.ErrConflict) {
			return err
		}
	}
}

// unwanted reports whether f is a prefetch that is worth neither a search of the
// whole job nor a fetch that a rank may need.
func (r *Root) unwanted(f *fetch, seen int) bool {
	return seen+r.overlapping(f.key) > 0 && (f.urgency == item.Idle || f.urgency == item.Ahead && r.left(f.key) <= 1)
}

// fromStorage caches f's item by the fetch that follows the seen earlier ones.
func (r *Root) fromStorage(ctx context.Context, f *fetch, seen int) error {
	if r.unwanted(f, seen) {
		return ErrUnwanted
	}
	read, err := r.prepare(ctx, f)
	if refusal, ok := errors.AsType[*item.Refusal](err); ok {
		return r.cache.Add(f.key, refusal.Answer()) // follows from what is published already
	}
	if err == nil {
		err = r.fetch(ctx, f, read, seen)
	}
	if errors.Is(err, ledger.ErrSpent) {
		return r.errSpent(f.key)
	}
	return err
}

// prepare gathers what storage needs to prove f's item. It returns a refusal if
// that alone settles the matter.
func (r *Root) prepare(ctx context.Context, f *fetch) (read, error) {
	if f.key.Kind == item.KindEntry || f.key.Kind == item.KindStat {
		request, err := r.entryRequest(ctx, f)
		return func(ctx context.Context, buf []byte, permit func() error) (item.Answer, error) {
			request.Permit = permit
			return r.storage.Entry(ctx, request, buf)
		}, err
	}
	entry, err := f.source.Entry(ctx, f.key.Path)
	f.near, f.nearEntry = f.key.Path, entry
	switch offset, length := f.key.Range(); {
	case err != nil:
		return nil, err
	case f.key.Kind == item.KindListing && f.urgency == item.Ahead && entry.ByName:
		return nil, ErrUnwanted // nodes ask before they know that it is huge
	case length > 0 && entry.Chunks() > 0 && offset < entry.Size:
		return func(ctx context.Context, buf []byte, _ func() error) (item.Answer, error) {
			return r.storage.Range(ctx, f.key, entry, buf)
		}, nil
	case f.key.Kind == item.KindListing && entry.IsDir():
		return func(ctx context.Context, _ []byte, _ func() error) (item.Answer, error) {
			return r.readListing(ctx, f, entry)
		}, nil
	}
	return nil, fmt.Errorf("the snapshot has no such item as %v", f.key)
}

func (r *Root) entryRequest(ctx context.Context, f *fetch) (storage.EntryRequest, error) {
	request := storage.EntryRequest{Path: f.key.Path}
	if f.key.Path == "/" {
		return request, nil
	}
	parent, err := r.directory(ctx, f.source, path.Dir(f.key.Path))
	if err != nil {
		return request, err
	}
	if !parent.entry.IsDir() {
		return request, &item.Refusal{Errno: syscall.ENOTDIR}
	}
	f.near, f.nearEntry = path.Dir(f.key.Path), parent.entry
	if parent.listed {
		row, ok := parent.names.Find(path.Base(f.key.Path))
		if !ok {
			return request, item.ErrMissing
		}
		request.Listed, f.row = &row, &row
	}
	request.Parent = parent.entry
	// Reading a small file along with its attributes saves ranks a round trip. But of
	// a compiled source Python wants only the attributes, unless it is the job's script.
	compiled := parent.has(imports.CacheDir) && path.Ext(f.key.Path) == ".py" && !slices.Contains(r.spec.Pins, f.key.Path)
	request.Inline = f.key.Kind == item.KindEntry && !compiled
	return request, nil
}

// fetch waits its turn, is granted the fetch after the seen earlier ones, reads,
// and caches the answer.
func (r *Root) fetch(ctx context.Context, f *fetch, read read, seen int) error {
	leave, err := r.queue.enter(ctx, f.urgency, f.key)
	if err != nil {
		return err
	}
	leave = sync.OnceFunc(leave)
	defer leave()
	if f.near != "" && r.mustProbe(f.key, seen) {
		if err := r.storage.Probe(r.ctx, f.near, f.nearEntry); err != nil {
			return err
		}
	}
	buf := buffer.Get()
	defer buf.Release()
	began := time.Now()
	answer, err := r.readGranted(f, read, seen, buf[:])
	if err != nil {
		return err
	}
	if len(answer.Body) == item.ChunkSize {
		r.queue.timedChunk(time.Since(began))
	}
	r.answeredAt.Store(new(time.Now()))
	// Storage need not idle while the answer is published and cached, unless many wait for that.
	if r.finishing.TryAcquire(1) {
		defer r.finishing.Release(1)
		leave()
	}
	r.fetches.Add(1)
	if seen > 0 {
		r.noteRefetch()
	}
	if seen == 0 && (f.urgency != item.Idle || !r.walksInput()) {
		r.record.add(f.key)
	}
	key := f.key
	key.Index += f.page
	return r.add(key, answer, seen > 0)
}

// mustProbe reports whether storage has to answer before key may be granted. A grant
// is lost with its root, so roots that came and went during one outage of storage
// could spend all of them on nothing. Under a floor, even a first fetch has none to spare.
func (r *Root) mustProbe(key item.Key, seen int) bool {
	const lately = 100 * time.Millisecond
	return seen > 0 || time.Since(*r.answeredAt.Load()) > lately && r.ledger.Left(key.ID()) < r.spec.MaxFetches
}

// readGranted reads f's answer under a grant. To look up a name that a listing
// has is no fetch, so that goes on while the ledger decides. A directory's entry
// takes no more than that, and is published, so it needs no grant at all.
func (r *Root) readGranted(f *fetch, read read, seen int, buf []byte) (item.Answer, error) {
	if f.key.Kind == item.KindStat {
		return read(r.ctx, buf, nil)
	}
	grant := sync.OnceValue(func() error { return r.grant(f.key, seen) })
	isDir := f.row != nil && f.row.Type == syscall.DT_DIR
	switch {
	case f.row == nil:
		if err := grant(); err != nil {
			return item.Answer{}, err
		}
	case !isDir:
		go func() { _ = grant() }() // asked again below
	}
	// No grant is held through an outage of storage, in which it could be lost with this root.
	var lapsed error
	ctx := storage.BeforeRetry(r.ctx, func() error {
		if !isDir && f.near != "" && grant() == nil {
			r.ledger.Refund(f.key.ID())
			if lapsed = r.storage.Probe(r.ctx, f.near, f.nearEntry); lapsed == nil {
				lapsed = r.grant(f.key, seen)
			}
		}
		return lapsed
	})
	answer, err := read(ctx, buf, grant)
	if lapsed != nil {
		return item.Answer{}, lapsed
	}
	// An entry that came without permission holds only attributes, such as a large file's.
	if err == nil && (isDir || errors.Is(grant(), ledger.ErrSpent)) {
		return answer, nil
	}
	if err := grant(); err != nil {
		return item.Answer{}, err
	}
	if errors.Is(err, storage.ErrNothingRead) {
		r.ledger.Refund(f.key.ID())
	}
	return answer, err
}
