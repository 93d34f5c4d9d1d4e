package root

import (
	"context"
	"path"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/root/ledger"
)

// The same bytes can be asked for as a chunk and as a piece of it. The ledger counts
// the two apart, so the limit on fetches applies to their sum.

// chunkAround returns the chunk that holds a piece, or key itself if that is no piece.
func chunkAround(key item.Key) item.Key {
	if key.Kind == item.KindPiece {
		return item.ChunkOf(key.Path, key.Index/item.Pieces)
	}
	return key
}

// left returns how many more times all bytes of key may be fetched.
func (r *Root) left(key item.Key) int {
	left := r.ledger.Left(key.ID()) - r.overlapping(key)
	if r.storage.Sampled(key.Path) && r.spec.MaxFetches > 1 {
		left--
	}
	return left
}

// Left returns how many more times storage may give an item that the root has cached.
func (r *Root) Left(key item.Key) int {
	if r.ledger.Fetches(key.ID()) == 0 { // it was never fetched as such
		return r.ledger.Left(key.ID())
	}
	return r.left(key)
}

// overlapping returns the most times that any byte of key has been fetched as another item.
func (r *Root) overlapping(key item.Key) (overlapping int) {
	switch key.Kind {
	case item.KindPiece:
		overlapping = r.ledger.Fetches(chunkAround(key).ID())
	case item.KindChunk:
		for i := range uint32(item.Pieces) {
			overlapping = max(overlapping, r.ledger.Fetches(item.PieceOf(key.Path, key.Index*item.Pieces+i).ID()))
		}
	default:
	}
	return overlapping
}

// grant asks the ledger for the fetch of key that follows the seen earlier ones.
func (r *Root) grant(key item.Key, seen int) error {
	switch lock := &r.overlap[chunkAround(key).ID().Short()%uint64(len(r.overlap))]; key.Kind {
	case item.KindChunk:
		lock.Lock()
		defer lock.Unlock()
	case item.KindPiece:
		lock.RLock()
		defer lock.RUnlock()
	default:
	}
	overlapping := r.overlapping(key)
	if (overlapping > 0 || r.storage.Sampled(key.Path)) && r.left(key) <= 0 {
		return ledger.ErrSpent
	}
	if err := r.ledger.Grant(r.ctx, key.ID(), r.listedIn(key), seen); err != nil || overlapping == 0 {
		return err
	}
	return r.ledger.Commit(r.ctx) // the ledger may have taken it for a first fetch
}

// listedIn returns the listing that any root publishes before it can fetch key, if that is known.
func (r *Root) listedIn(key item.Key) item.ID {
	parent := path.Dir(key.Path)
	if d, ok := r.dirs.Peek(parent); ok && d.listed && key.Path != "/" {
		return item.ListingOf(parent, 0).ID()
	}
	return item.ID{}
}

// derive returns f's answer if it is part of another item that the job has: a piece
// of a chunk, a chunk made of pieces, an entry's attributes, or the first chunk of an inline
// file, which an old order may name.
func (r *Root) derive(ctx context.Context, f *fetch) (_ item.Answer, ok bool, _ error) {
	switch chunk := chunkAround(f.key); {
	case f.key.Kind == item.KindPiece:
		if err := r.findChunk(ctx, chunk, f.urgency); err != nil {
			return item.Answer{}, false, err
		}
		answer, ok, err := r.cache.Read(chunk)
		from := min(int(f.key.Index%item.Pieces)*item.PieceSize, len(answer.Body))
		answer.Body = answer.Body[from:min(from+item.PieceSize, len(answer.Body))]
		return answer, ok, err
	case f.key.Kind == item.KindChunk && f.urgency == item.Demand && r.overlapping(f.key) > 0 && r.left(f.key) <= 0:
		answer, err := r.assemble(ctx, f)
		return answer, err == nil, err
	case f.key.Kind == item.KindStat && r.ledger.Fetches(item.EntryOf(f.key.Path).ID()) > 0:
		r.findCopy(ctx, item.EntryOf(f.key.Path)) // the file may have changed since
		answer, ok, _ := r.cache.Read(item.EntryOf(f.key.Path))
		if entry, err := answer.Entry(); ok && err == nil {
			entry.Inline = false
			answer = item.Answer{Meta: entry.Append(nil)}
		}
		return answer, ok, nil
	case f.key == item.ChunkOf(f.key.Path, 0):
		answer, err := f.source(ctx, item.EntryOf(f.key.Path))
		entry, _ := answer.Entry() // a refusal is not inline, and prepare passes it on
		return item.Answer{Body: answer.Body}, err == nil && entry.Inline, err
	}
	return item.Answer{}, false, nil
}

// assemble makes a chunk from its pieces. One that has used up its fetches is being kept,
// and bars a fetch of the whole, while the others may still be fetched.
func (r *Root) assemble(ctx context.Context, f *fetch) (chunk item.Answer, _ error) {
	r.assembling.Store(f.key, true)
	defer r.assembling.Delete(f.key)
	entry, err := f.source.Entry(ctx, f.key.Path)
	if err != nil {
		return chunk, err
	}
	for i := f.key.Index * item.Pieces; i < (f.key.Index+1)*item.Pieces && int64(i)*item.PieceSize < entry.Size; i++ {
		piece, err := f.source(ctx, item.PieceOf(f.key.Path, i))
		if err != nil || piece.Errno != 0 {
			return piece, err
		}
		chunk.Body = append(chunk.Body, piece.Body...)
	}
	return chunk, nil
}

// findCopy caches an item that has been granted, if the job still has it. An idle request
// never fetches again, but may join one that waits behind all ranks, so its time is limited.
func (r *Root) findCopy(ctx context.Context, key item.Key) {
	briefly, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_ = r.cache.Await(briefly, key, item.Idle)
}

// findChunk caches the chunk around a piece, if the job has it or has room for it. It
// then costs no more than the piece, and none of it need be fetched twice.
func (r *Root) findChunk(ctx context.Context, chunk item.Key, urgency item.Urgency) error {
	if _, waitsForPiece := r.assembling.Load(chunk); waitsForPiece {
		return nil
	}
	if r.ledger.Fetches(chunk.ID()) > 0 { // or is being fetched
		r.findCopy(ctx, chunk)
		return ctx.Err()
	}
	if _, bytes := r.storage.Counts(); bytes < r.keepable() && r.overlapping(chunk) == 0 && !r.cache.Crowded() {
		return r.cache.Await(ctx, chunk, urgency)
	}
	return nil
}
