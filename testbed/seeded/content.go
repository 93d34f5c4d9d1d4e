package seeded

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
)

// Content is a file's bytes, computed on demand. Any ID gives valid content.
//
// Each block is two slices of small shared tables XORed together, and starts with
// a stamp of the ID and the block's number, so no block passes for another.
type Content struct {
	ID           uint64
	Size         int64
	Compressible bool
}

const (
	blockSize = 4 << 10
	// Compressible content follows the text table for a run, under a one-byte mask.
	// The mask keeps a compressor from matching runs that share a part of the table.
	runSize   = 128 << 10
	tableSize = 1 << 20
)

// ReadAt implements io.ReaderAt.
func (c Content) ReadAt(p []byte, off int64) (int, error) {
	n := int(max(0, min(int64(len(p)), c.Size-off)))
	for done := 0; done < n; {
		done += c.fill(p[done:n], off+int64(done))
	}
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

// Check returns an error unless p is the content at off.
func (c Content) Check(p []byte, off int64) error {
	if end := off + int64(len(p)); end > c.Size {
		return fmt.Errorf("data up to offset %d in a file of %d bytes", end, c.Size)
	}
	var want [blockSize]byte
	for len(p) > 0 {
		n := c.fill(want[:min(len(p), blockSize)], off)
		if !bytes.Equal(p[:n], want[:n]) {
			return fmt.Errorf("wrong bytes in the %d at offset %d", n, off)
		}
		p, off = p[n:], off+int64(n)
	}
	return nil
}

// fill writes the content at off to p, up to the end of a block, and returns the count.
func (c Content) fill(p []byte, off int64) int {
	within := off % blockSize
	p = p[:min(int64(len(p)), blockSize-within)]
	stamp := mix(c.ID + uint64(off/blockSize))
	if c.Compressible {
		run := mix(^c.ID + uint64(off/runSize))
		subtle.XORBytes(p, text()[run%(tableSize-runSize)+uint64(off%runSize):], masks()[run>>56][:len(p)])
	} else {
		const span = tableSize/2 - blockSize
		low, high := noise()[:tableSize/2], noise()[tableSize/2:]
		subtle.XORBytes(p, low[stamp%span+uint64(within):][:len(p)], high[stamp>>32%span+uint64(within):][:len(p)])
	}
	if within < 8 {
		var b [8]byte
		binary.LittleEndian.PutUint64(b[:], stamp)
		copy(p, b[within:])
	}
	return len(p)
}

var noise = sync.OnceValue(func() []byte {
	table := make([]byte, tableSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(table) // never fails
	return table
})

// text alternates new letters with repeats of recent ones, in the proportion
// that makes zstd's fastest level shrink it about as much as real software.
var text = sync.OnceValue(func() []byte {
	rng := rand.New(rand.NewPCG(0, 0))
	table := make([]byte, 0, tableSize+64)
	for len(table) < tableSize {
		for range 1 + rng.IntN(8) {
			table = append(table, byte(rng.IntN(256)))
		}
		back := 1 + rng.IntN(min(len(table), 2<<10))
		for range 6 + rng.IntN(34) {
			table = append(table, table[len(table)-back])
		}
	}
	return table
})

var masks = sync.OnceValue(func() [][]byte {
	table := make([][]byte, 256)
	for b := range table {
		table[b] = bytes.Repeat([]byte{byte(b)}, blockSize)
	}
	return table
})

// mix is the SplitMix64 finaliser: a bijection that scatters neighbouring numbers.
func mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
