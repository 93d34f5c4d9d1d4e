package root

import (
	"syscall"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/wire"
)

// add caches a fresh answer. One that says which names exist is first published
// in the ledger: a later root might be unable to prove it again, and promise 4
// allows no second opinion.
func (r *Root) add(key item.Key, answer item.Answer) error {
	if key.Kind == item.KindChunk {
		return r.cache.Add(key, answer)
	}
	if key.Kind == item.KindEntry {
		if entry, err := answer.Entry(); err == nil && entry.IsFile() {
			return r.cache.Add(key, answer)
		}
	}
	value := wire.Writer(nil).Uint(uint64(answer.Errno)).Bytes(answer.Meta).Bytes(answer.Body)
	value, err := r.council.Publish(r.ctx, key.ID(), value)
	if err != nil {
		return err
	}
	return r.addPublished(key, value)
}

func (r *Root) addPublished(key item.Key, value []byte) error {
	v := wire.NewReader(value)
	answer := item.Answer{Errno: syscall.Errno(v.Uint()), Meta: v.Bytes(), Body: v.Bytes()}
	if err := v.Close(); err != nil {
		return err
	}
	return r.cache.Add(key, answer)
}
