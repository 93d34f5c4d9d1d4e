package root

import (
	"syscall"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/wire"
)

// add caches a fresh answer. With again, this was not the item's first fetch.
func (r *Root) add(key item.Key, answer item.Answer, again bool) error {
	// Chunks that share a proof end together, and the cache seals each in a second
	// buffer. One that was fetched again does not wait: it may be the last chance.
	if key.Kind == item.KindChunk && !again {
		r.sealing <- struct{}{}
		defer func() { <-r.sealing }()
	}
	if !publishable(key, answer, again) {
		return r.cache.Add(key, answer)
	}
	value := wire.Writer(nil).Uint(uint64(answer.Errno)).Bytes(answer.Meta).Bytes(answer.Body)
	value, err := r.council.Publish(r.ctx, key.ID(), value)
	if err != nil {
		return err
	}
	return r.addPublished(key, value)
}

// publishable reports whether an answer must first go into the ledger. One that
// says which names exist must: a later root might be unable to prove it again, and
// promise 4 allows no second opinion. So must the entry of a file with chunks, once
// it has been lost. Every chunk is proved against it, and in full caches they evict it.
func publishable(key item.Key, answer item.Answer, again bool) bool {
	if key.Kind == item.KindEntry {
		if entry, err := answer.Entry(); err == nil && entry.IsFile() {
			return again && entry.Chunks() > 0
		}
	}
	return loadOf(key) == operations
}

func (r *Root) addPublished(key item.Key, value []byte) error {
	answer, err := decodePublished(value)
	if err != nil {
		return err
	}
	return r.cache.Add(key, answer)
}

func decodePublished(value []byte) (item.Answer, error) {
	v := wire.NewReader(value)
	return item.Answer{Errno: syscall.Errno(v.Uint()), Meta: v.Bytes(), Body: v.Bytes()}, v.Close()
}
