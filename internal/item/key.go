// Package item defines what travels through the trees and rests in the caches.
//
// An item is the snapshot's answer to one question about one path. It never
// changes during a job, so any copy is as good as any other. A [Key] asks the
// question, an [Answer] answers it, and [Sealed] is an answer with the digests
// that let every holder check it.
package item

import (
	"fmt"

	"kestrel.example/treecache/internal/item/wire"
)

const (
	// ChunkSize is the most bytes in an item's body.
	ChunkSize = 1 << 20
)

// A Kind is a type of question.
type Kind uint8

// The kinds of item, and what their answers hold.
const (
	// KindEntry is one path's attributes. Meta is an Entry. Body is the whole
	// content when Entry.Inline is set.
	KindEntry Kind = iota
	// KindListing is one page of a directory's names. See ReadListing.
	KindListing
	// KindChunk is one ChunkSize range of a file that is not inline, in Body.
	KindChunk
	// KindStart exists once the job's start has come so far. See Open, Start and WaveOf.
	KindStart
	// KindPiece is a part of a chunk, in Body. Scattered
	// reads ask for pieces when whole chunks would not fit the job's caches.
	KindPiece
	// KindStat is a regular file's attributes, in Meta. Unless the name is missing, it takes no fetch and little
	// room, so a node asks for it in place of the entry while its ranks only look at files.
	KindStat
	// KindUnchanged says, in Meta, which of a run of remembered names are unchanged. See package memory.
	KindUnchanged
	// KindSlice is a part of a chunk, in Body, that a node cuts from its copy. Scattered
	// reads ask for slices while the job's caches have room for whole chunks.
	KindSlice
	// KindGuess is a piece that a kernel has asked for, though no rank may need all of it.
	// It is as urgent as a piece, but fails unless it costs no fetch that a rank could miss.
	KindGuess
	// KindLock says that no writer had a file locked when a rank first asked for a shared lock. Its answer is empty.
	KindLock
	kinds
)

// InOrders reports whether an order file can name items of this kind.
func (k Kind) InOrders() bool { return int(k) < len(orderWords) }

// A Key names an item.
type Key struct {
	Kind Kind
	// Path is absolute and clean, and no directory in it is a symlink.
	Path string
	// Index counts chunks, pages or runs from 0. RangeOf gives a piece's.
	Index uint32
}

var (
	// Open exists once the snapshot is pinned, and nodes may load software. Its answer is an Opening.
	Open = Key{Kind: KindStart, Path: "/", Index: 1}
	// Start exists once ranks may start. Its answer is empty.
	Start = Key{Kind: KindStart, Path: "/"}
)

// WaveOf returns the key that exists once a wave of nodes may start their ranks.
func WaveOf(number uint32) Key { return Key{KindStart, "/wave", number} }

// EntryOf returns the key of path's attributes.
func EntryOf(path string) Key { return Key{Kind: KindEntry, Path: path} }

// StatOf returns the key of a regular file's attributes alone.
func StatOf(path string) Key { return Key{Kind: KindStat, Path: path} }

// UnchangedOf returns the key of the validation of a run, whose first remembered name is at path.
func UnchangedOf(path string, run uint32) Key { return Key{KindUnchanged, path, run} }

// ListingOf returns the key of a page of dir's names.
func ListingOf(dir string, page uint32) Key { return Key{KindListing, dir, page} }

// ChunkOf returns the key of a chunk of the file at path.
func ChunkOf(path string, index uint32) Key { return Key{KindChunk, path, index} }

func (k Key) String() string {
	switch k.Kind {
	case KindEntry, KindStat, KindLock:
		return fmt.Sprintf("%q", k.Path)
	case KindListing:
		return fmt.Sprintf("the names in %q", k.Path)
	case KindChunk:
		return fmt.Sprintf("chunk %d of %q", k.Index, k.Path)
	case KindPiece, KindSlice, KindGuess:
		offset, length := k.Range()
		return fmt.Sprintf("the %d KiB at byte %d of %q", length>>10, offset, k.Path)
	case KindUnchanged:
		return fmt.Sprintf("the proof of remembered files from %q on", k.Path)
	default:
		return "the job's start"
	}
}

// Append encodes k onto w.
func (k Key) Append(w wire.Writer) wire.Writer {
	return w.Uint(uint64(k.Kind)).Text(k.Path).Uint(uint64(k.Index))
}

// ReadKey decodes a key, and fails r if no node could have made it.
func ReadKey(r *wire.Reader) Key {
	k := Key{Kind(r.Below(int(kinds))), r.Text(), uint32(r.Below(1 << 32))}
	if !isCanonical(k.Path) {
		r.Fail()
	}
	return k
}
