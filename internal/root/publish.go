package root

import (
	"bytes"
	"syscall"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/wire"
	"kestrel.example/treecache/internal/root/ledger"
)

// add caches a fresh answer. With again, this was not the item's first fetch.
func (r *Root) add(key item.Key, answer item.Answer, again bool) error {
	if answer.Errno != 0 && loadOf(key) == bandwidth {
		if _, err := r.ledger.Publish(r.ctx, refusalOf(key.Path), encodePublished(answer)); err != nil {
			return err
		}
	}
	// Chunks that share a proof end together, and the cache seals each in a second
	// buffer. One that was fetched again does not wait: it may be the last chance.
	if key.Kind == item.KindChunk && !again {
		r.sealing <- struct{}{}
		defer func() { <-r.sealing }()
	}
	if !recorded(key, answer, again) {
		return r.cache.Add(key, answer)
	}
	value := encodePublished(answer)
	var err error
	if final(key, answer) {
		value, err = r.ledger.Publish(r.ctx, key.ID(), value)
	} else {
		err = r.ledger.Put(key.ID(), value)
	}
	if err != nil {
		return err
	}
	return r.addPublished(key, value)
}

// noteID is where the ledger holds a note to later roots, which is no item.
func noteID(topic string) item.ID { return item.Key{Kind: item.KindStart, Path: topic}.ID() }

// refusalOf is the note that storage has refused a range of a file. It stands for all
// ranges that the job has no copy of, since a file that has changed stays changed.
func refusalOf(file string) item.ID { return noteID("refusal " + file) }

// addOwn publishes and caches an answer that later ones build on. It fails if
// another root has published a different one meanwhile.
func (r *Root) addOwn(key item.Key, answer item.Answer) error {
	value := encodePublished(answer)
	first, err := r.ledger.Publish(r.ctx, key.ID(), value)
	if err != nil {
		return err
	}
	if !bytes.Equal(first, value) {
		return ledger.ErrConflict
	}
	return r.cache.Add(key, answer)
}

// recorded reports whether an answer goes into the ledger. All but content does,
// since a later root might be unable to prove it again. So does the entry of a
// file with chunks, once it has been lost: every chunk is proved against it, and
// in full caches they evict it.
func recorded(key item.Key, answer item.Answer, again bool) bool {
	if key.Kind == item.KindEntry || key.Kind == item.KindStat {
		if entry, err := answer.Entry(); err == nil && entry.IsFile() {
			return again && entry.Chunks() > 0
		}
	}
	return loadOf(key) == operations
}

// final reports whether an answer must be committed before any rank sees it,
// because it says that names are missing: promise 4 allows no second opinion.
func final(key item.Key, answer item.Answer) bool {
	return answer.Errno != 0 || key.Kind == item.KindListing
}

func (r *Root) addPublished(key item.Key, value []byte) error {
	answer, err := decodePublished(value)
	if err != nil {
		return err
	}
	return r.cache.Add(key, answer)
}

func encodePublished(a item.Answer) []byte {
	return wire.Writer(nil).Uint(uint64(a.Errno)).Bytes(a.Meta).Bytes(a.Body)
}

func decodePublished(value []byte) (item.Answer, error) {
	v := wire.NewReader(value)
	return item.Answer{Errno: syscall.Errno(v.Uint()), Meta: v.Bytes(), Body: v.Bytes()}, v.Close()
}
