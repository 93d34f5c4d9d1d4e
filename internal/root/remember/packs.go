package remember

import (
	"context"
	"slices"

	"kestrel.example/treecache/internal/image/kept"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/storage"
)

// keptOrRead is storage.Reader's Range, but a chunk of an image of software goes by way of the packs that this node keeps.
func (r *Reader) keptOrRead(ctx context.Context, key item.Key, file item.Entry, buf []byte) (answer item.Answer, err error) {
	offset, length := key.Range()
	length = min(length, file.Size-offset)
	if r.spec.Memory.Packs == "" || key.Kind != item.KindChunk || length <= 0 || !r.isImage(key.Path) || !r.Lasting(key.Path, file) {
		return r.Reader.Range(ctx, key, file, buf)
	}
	// The rest of a merged read may be what the other job waits for.
	leave := func() { storage.LeaveMerge(ctx) }
	defer leave()
	if r.packs.Get(kept.IDOf(key, file), buf[:length], leave, func() bool {
		answer, err = r.Reader.Range(ctx, key, file, buf)
		return err == nil && answer.Errno == 0 && int64(len(answer.Body)) == length
	}) {
		answer.Body = buf[:length]
	}
	return answer, err
}

// MaySplit is storage.Reader's. What goes into the memory or the packs, or comes from there, needs this node's own read.
func (r *Reader) MaySplit(name string) bool {
	inPacks := r.spec.Memory.Packs != "" && r.isImage(name)
	return !inPacks && !r.inMemory(name) && !r.inSoftware(name) && r.Reader.MaySplit(name)
}

// isImage leaves data sets out, since one would push all software out.
func (r *Reader) isImage(name string) bool {
	return r.inMemory(name) || slices.Contains(r.spec.Snapshots, name) && !r.spec.SavesInput(name)
}
