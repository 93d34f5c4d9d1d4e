package remember

import (
	"slices"
	"sync"
	"time"

	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/image/memory"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/wire"
	"kestrel.example/treecache/internal/job"
)

// mostListings fill one item.
const mostListings = item.ChunkSize / len(format.Address{})

// listings has a hash of each listing that a program's launches have validated, with its directory's stamps.
// Names that come out the same again need no stat to follow them. See journal/known-listings.md.
type listings struct {
	// file is "" if the job has no memory.
	file    string
	hint    memory.Hint
	instant time.Time

	mu sync.Mutex // guards the fields below
	// earlier are those of the file, and validated those of this launch, of which fresh are not in the file.
	earlier   map[format.Address]bool
	validated []byte
	fresh     int
}

func listingsFile(spec *job.Spec) string {
	if spec.Memory.Trace == "" || len(spec.Memory.Dirs) == 0 {
		return ""
	}
	return spec.Memory.Trace + ".listings"
}

func hashListing(dir string, entry item.Entry, names item.Dirents) format.Address {
	w := wire.Writer(nil).Text(dir).Bytes(entry.Append(nil))
	for _, n := range names {
		w = w.Text(n.Name).Uint(n.Ino).Uint(uint64(n.Type))
	}
	return format.AddressOf(w)
}

// unpack takes an earlier launch's file. A damaged hash matches nothing.
func (l *listings) unpack(packed []byte) {
	earlier := map[format.Address]bool{}
	for hash := range slices.Chunk(packed, len(format.Address{})) {
		if len(hash) == len(format.Address{}) {
			earlier[format.Address(hash)] = true
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.earlier = earlier
}

func (l *listings) known(hash format.Address) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.earlier[hash]
}

func (l *listings) add(hash format.Address) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.validated) < mostListings*len(hash) {
		if l.validated = append(l.validated, hash[:]...); !l.earlier[hash] {
			l.fresh++
		}
	}
}

// save replaces the file, if that will spare the next launch more operations than it costs.
func (l *listings) save() {
	const worthSaving = 16
	l.mu.Lock()
	validated, fresh := l.validated, l.fresh
	l.fresh = 0
	l.mu.Unlock() // since the write may stall
	if l.file != "" && fresh >= worthSaving {
		l.hint.Write(l.file, validated, l.instant)
	}
}
