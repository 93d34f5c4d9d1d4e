package remember

import (
	"context"

	"kestrel.example/treecache/internal/item"
)

type unusedKey struct{}

// Unused marks the calls for files that no rank has used. They add nothing to the memory.
func Unused(ctx context.Context) context.Context { return context.WithValue(ctx, unusedKey{}, true) }

func isUnused(ctx context.Context) bool { return ctx.Value(unusedKey{}) != nil }

// Unremembered returns the chunks of a remembered file that the memory does not have. It calls stat
// only if the memory knows the name. A file that has changed since is not remembered.
func (r *Reader) Unremembered(name string, stat func() item.Entry) (chunks []item.Key, remembered bool) {
	records := r.earlier.Load().Find(name)
	if !records.HasFile() {
		return nil, false
	}
	live := stat()
	if records = records.Validate(live); live.Size <= item.ChunkSize {
		return nil, records.Hold(item.EntryOf(name))
	}
	for index := range live.Chunks() {
		if key := item.ChunkOf(name, index); !records.Hold(key) {
			chunks = append(chunks, key)
		}
	}
	return chunks, len(records) > 0
}
