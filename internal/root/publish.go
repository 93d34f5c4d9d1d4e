package root

import (
	"syscall"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/wire"
)

// cache gives an answer to the cache. It counts against the queue until a replica has it.
func (r *Root) cache(key item.Key, answer item.Answer) error {
	if r.checkOf(key) != nil { // few nodes will ask for it, and it costs no fetch
		return r.Cache.Add(key, answer, r.budget(key), nil)
	}
	kept := r.sent(len(answer.Meta) + len(answer.Body))
	budget := r.budget(key)
	answer.Last = budget.Left <= 0 && len(answer.Body) > 0 && key.Kind != item.KindListing
	err := r.Cache.Add(key, answer, budget, kept)
	if err != nil {
		kept()
	}
	return err
}

// sent counts so many bytes as on their way to replicas, until kept is called.
func (r *Root) sent(bytes int) (kept func()) {
	r.changeQueue(func(now time.Time) { r.queue.Sent(int64(bytes), now) })
	return func() { r.changeQueue(func(now time.Time) { r.queue.Kept(int64(bytes), now) }) }
}

// belongsInLedger reports whether an answer is logged. All but content is, since a later
// root might be unable to validate it again. So is the entry of a file with chunks, once it
// has had to be fetched again: every chunk is validated against it, and in full caches they evict it.
// And so is one that a denial has left without its content, since it must keep that form.
func (f *fetch) belongsInLedger(key item.Key, answer item.Answer) bool {
	if key.Kind == item.KindEntry || key.Kind == item.KindStat {
		if entry, err := answer.Entry(); err == nil && entry.IsFile() {
			return entry.Chunks() > 0 && (f.seen > 0 || f.inline && entry.Size <= item.ChunkSize)
		}
	}
	return !isRange(key) || answer.Errno != 0
}

// publish logs an answer and caches it. One that says that names are missing is committed
// before any rank sees it, and an earlier root's wins: promise 4 allows no second opinion.
func (r *Root) publish(key item.Key, answer item.Answer) (err error) {
	id, value := r.id(key), encodePublished(answer)
	if isRange(key) {
		id = r.id(refusalOf(key.Path))
	}
	if answer.Errno != 0 || key.Kind == item.KindListing {
		value, err = r.Ledger.Publish(r.ctx, id, value)
	} else {
		err = r.Ledger.Put(id, value)
	}
	if err != nil {
		return err
	}
	return r.cachePublished(key, value)
}

func (r *Root) cachePublished(key item.Key, value []byte) error {
	answer, err := decodePublished(value)
	if err != nil {
		return err
	}
	return r.cache(key, answer)
}

// note returns the key under which the ledger holds a note to later roots, which is no item.
func note(topic string) item.Key { return item.Key{Kind: item.KindStart, Path: topic} }

// refusalOf is the note that storage has refused a range of a file. It stands for all
// ranges that the job has no copy of, since a file that has changed stays changed.
func refusalOf(file string) item.Key { return note("refusal " + file) }

// Removals are storage.Removals in the ledger, so that no later root looks a removed path up again.
type Removals struct {
	Ledger Ledger
	Salt   item.Salt
}

func removalOf(path string) item.Key { return note("removed " + path) }

// Removed reports whether any root has found path removed.
func (r Removals) Removed(path string) bool {
	_, ok := r.Ledger.Get(r.Salt.ID(removalOf(path)))
	return ok
}

// NoteRemoved logs that path is removed. It fails only on a root that has been replaced,
// whose answers no longer count.
func (r Removals) NoteRemoved(path string) { _ = r.Ledger.Put(r.Salt.ID(removalOf(path)), nil) }

func encodePublished(a item.Answer) []byte {
	return wire.Writer(nil).Uint(uint64(a.Errno)).Bytes(a.Meta).Bytes(a.Body)
}

func decodePublished(value []byte) (item.Answer, error) {
	v := wire.NewReader(value)
	return item.Answer{Errno: syscall.Errno(v.Uint()), Meta: v.Bytes(), Body: v.Bytes()}, v.Close()
}
