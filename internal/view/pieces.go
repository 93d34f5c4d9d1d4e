package view

import (
	"context"
	"os"

	"kestrel.example/treecache/internal/item"
)

// CallKey is the key under which a request's context may hold a [Call].
type CallKey struct{}

// A Call knows what a rank has asked its kernel for. The kernel's request may be for more than that, or less.
type Call interface {
	// Needed returns the range of the file that the rank is known to wait for.
	Needed() (off, end int64)
}

// pageSize is the least that the kernel asks for.
var pageSize = int64(os.Getpagesize())

// piecesFor returns the items for a read that is to cost no other bytes a fetch.
func piecesFor(ctx context.Context, file LargeFile, off, end int64) (keys []item.Key, _ error) {
	kind, from, to := item.KindPiece, off, end
	if call, ok := ctx.Value(CallKey{}).(Call); ok {
		from, to = call.Needed()
	}
	switch {
	case pageStart(from) <= off && end <= pageStart(to+pageSize-1):
	case to-from >= KernelRead: // calls of that length gain nothing by the kernel's reading ahead
		return nil, item.ErrCostlyGuess
	default:
		kind, from, to = item.KindGuess, off, end
	}
	for at := max(pageStart(from), off/item.ChunkSize*item.ChunkSize); at < end; {
		// A page that another record shares is fetched twice as often, and so stays apart.
		until := max(pageStart(to), at+pageSize)
		if at < from {
			until = at + pageSize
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
	return keys, nil
}

func pageStart(off int64) int64 { return off / pageSize * pageSize }
