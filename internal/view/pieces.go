package view

import (
	"context"

	"kestrel.example/treecache/internal/item"
)

// CallKey is the key under which a request's context may hold a [Call].
type CallKey struct{}

// A Call knows what a rank has asked its kernel for. The kernel's request may be for more than that, or less.
type Call interface {
	// Needed returns the range of the file that the rank is known to wait for.
	Needed() (off, end int64)
}

// piecesFor returns the items for a read that is to cost no other bytes a fetch.
func piecesFor(ctx context.Context, file LargeFile, off, end int64) (keys []item.Key) {
	kind, from, to := item.KindPiece, off, end
	if call, ok := ctx.Value(CallKey{}).(Call); ok {
		if from, to = call.Needed(); pageStart(from) > off || pageStart(to+item.MinPiece-1) < end {
			kind, from, to = item.KindGuess, off, end
		}
	}
	for at := max(from, off/item.ChunkSize*item.ChunkSize); at < end; {
		// A page that another record shares is fetched twice as often, and so stays apart.
		until := max(pageStart(to), at+1)
		if at > pageStart(at) {
			until = at + 1
		} else if to >= file.Size {
			until = file.Size
		}
		key := item.FirstPiece(file.Path, at, until)
		if kind == item.KindGuess && key.Kind == item.KindChunk { // a guess is never that large
			key = key.Halves()[0]
		}
		start, length := key.Range()
		if at = start + length; key.Kind == item.KindPiece {
			key.Kind = kind
		}
		if at > off {
			keys = append(keys, key)
		}
	}
	return keys
}

func pageStart(off int64) int64 { return off / item.MinPiece * item.MinPiece }
