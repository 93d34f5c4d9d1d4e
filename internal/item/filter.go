package item

import (
	"math/bits"
	"slices"
	"unicode/utf8"
)

// A Filter is a Bloom filter of a listing. It rules out nearly all names that the listing
// does, and no other, by reading one word. The nil Filter rules nothing out.
type Filter []uint64

// namesPerWord lets about one missing name in 500 pass.
const namesPerWord = 2

// Filter returns l's filter, or nil if l has a name that is not ASCII, since such a name may have other spellings.
func (l Listing) Filter() Filter {
	f := make(Filter, len(l)/namesPerWord+1)
	for _, n := range l {
		word, mask, ascii := f.probe([]byte(n.Name))
		if !ascii {
			return nil
		}
		*word |= mask
	}
	return f
}

// RulesOut reports whether f shows that its directory has no such name.
func (f Filter) RulesOut(name []byte) bool {
	if f == nil {
		return false
	}
	word, mask, ascii := f.probe(name)
	return ascii && *word&mask != mask && !slices.ContainsFunc(unlisted, func(u string) bool { return u == string(name) })
}

// probe returns the bits that stand for a name in any case. The hash is FNV-1a, with a last round of mixing.
func (f Filter) probe(name []byte) (word *uint64, mask uint64, ascii bool) {
	const caseBit = 'a' - 'A'
	var hash uint64
	var all byte
	for _, b := range name {
		hash, all = (hash^uint64(b|caseBit))*0x100000001b3, all|b
	}
	hash = (hash ^ hash>>32) * 0x9e3779b97f4a7c15
	at, _ := bits.Mul64(hash, uint64(len(f)))
	return &f[at], 1<<(hash>>20&63) | 1<<(hash>>26&63) | 1<<(hash>>32&63), all < utf8.RuneSelf
}
