package cache

import (
	"sync/atomic"
	"time"

	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/item"
)

// fairRate is the bytes a second at which the fewest reads that a root makes at once all end before one could be hedged.
const fairRate = 4 << 20

// A flow is what storage has lately delivered to the root. While much comes, a slow call may only be waiting behind the root's own.
type flow struct {
	// marks are those of the latest samples, the oldest first.
	marks []mark
	// rival is what another node achieved in the latest race for a large read.
	rival atomic.Pointer[protocol.Progress]
}

func (f *flow) sample(now mark) {
	f.marks = append(f.marks, now)
	f.marks = f.marks[max(len(f.marks)-stuckSamples-1, 0):]
}

func (f *flow) noteRace(theirs protocol.Progress) {
	if theirs.Done > item.ChunkSize/2 { // a smaller read shows no link's rate
		f.rival.Store(&theirs)
	}
}

// isFair reports whether the root's rate is one that a rival is unlikely to outdo.
func (f *flow) isFair() bool {
	own := f.marks[len(f.marks)-1].since(f.marks[0]).Rate()
	theirs := f.rival.Load() // all links may be slow
	return own >= fairRate || theirs != nil && !outdoes(theirs.Rate(), own)
}

// justifiesHedge reports whether a call that has been stuck for so long is worth a fetch, when a rank with a deadline has waited so long for it.
func (f *flow) justifiesHedge(stuck, waited, patience time.Duration) bool {
	return !f.isFair() || waited >= patience*2/5 || stuck >= patience
}
