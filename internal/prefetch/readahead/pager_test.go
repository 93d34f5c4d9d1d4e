package readahead

import (
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

var pageSize = int64(os.Getpagesize())

// A kernel has the page cache of one file.
type kernel struct {
	rule     *Rule
	file     view.LargeFile
	pages    []bool
	held     int64
	requests int // by ranks
	// arrived is how much of the file has reached the node.
	arrived int64
}

const mayDrop = 3 * gib

func newKernel(size int64) *kernel {
	k := &kernel{pages: make([]bool, size/pageSize), arrived: size}
	k.rule, k.file = New(k, view.Room{Ahead: 64 * mib, Node: 1 << 40, Job: 1 << 40}, func() bool { return false }, Paging{k, mayDrop}), newFile(size)
	return k
}

func (*kernel) Prefetch(item.Key) {}

func (k *kernel) ReadAt(_ context.Context, key item.Key, _ []byte, _ int) error {
	if offset, _ := key.Range(); offset >= k.arrived {
		return context.Canceled
	}
	return nil
}

func (k *kernel) ReadAhead(_ string, off, length int64) { k.set(off, off+length, true) }
func (k *kernel) Drop(_ string, off, length int64)      { k.set(off, off+length, false) }

func (k *kernel) set(off, end int64, present bool) {
	for i := off / pageSize; i < min(end/pageSize, int64(len(k.pages))); i++ {
		if k.pages[i] != present {
			k.pages[i] = present
			k.held += map[bool]int64{true: pageSize, false: -pageSize}[present]
		}
	}
}

// read asks for what is missing of a range, as the kernel does for a rank.
func (k *kernel) read(off, end int64) {
	for ; off < end; off += pageSize {
		to := off
		for to < min(off+view.KernelRead, k.file.Size) && !k.pages[to/pageSize] {
			to += pageSize
		}
		if to > off {
			k.requests++
			k.set(off, to, true)
			k.rule.Note(k.file, view.Read{Off: off, Length: to - off})
		}
	}
}

func TestNoMoreIsDroppedThanMayBe(t *testing.T) {
	k := newKernel(5 * gib)
	k.read(0, 5*gib)
	assert.EqualValues(t, 5*gib-mayDrop, k.held)
}

func TestAStreamCostsItsRankFewRequestsAndBoundedMemory(t *testing.T) {
	k := newKernel(2 * gib)
	k.read(0, 2*gib)
	assert.InDelta(t, 2*gib/(holeEvery*mib), k.requests, 100)
	assert.InDelta(t, firstTrail*mib, k.held, 4*mib)
}

func TestNothingIsPagedThatHasYetToArrive(t *testing.T) {
	k := newKernel(gib)
	k.arrived = 60 * mib
	k.read(0, k.arrived)
	assert.Equal(t, k.arrived, k.held)
}

func TestRanksInStepShareAStream(t *testing.T) {
	const lag = firstTrail * mib / 2
	k := newKernel(2 * gib)
	for off := int64(0); off < 2*gib; off += mib {
		k.read(off, off+mib)
		k.read(max(off-lag, 0), max(off-lag+mib, 0))
	}
	assert.InDelta(t, 2*gib/(holeEvery*mib), k.requests, 100)
}

func TestPagesStayOnceRanksHaveComeBackForThem(t *testing.T) {
	k := newKernel(gib)
	for range 3 { // the second pass pushes out nothing, not even the end of the first
		k.requests = 0
		k.read(0, gib)
	}
	assert.Zero(t, k.requests)
}

func TestEachPartOfAFileIsAStreamAndLittleIsPagedPastItsEnd(t *testing.T) {
	const part = 16 * mib
	k := newKernel(8 * gib)
	for off := int64(0); off < part; off += mib {
		for rank := range int64(8) {
			k.read(rank*gib+off, rank*gib+off+mib)
		}
	}
	assert.Less(t, k.requests, 8*80)
	assert.LessOrEqual(t, k.held, int64(8*part*3/2))
}

func TestScatteredReadsAreLeftAlone(t *testing.T) {
	k := newKernel(8 * gib)
	for i := range int64(4000) {
		off := i * 7919 % 8192 * mib
		k.read(off, off+view.KernelRead)
	}
	assert.EqualValues(t, 4000*view.KernelRead, k.held)
}

func TestAPageIsDroppedOnlyOnce(t *testing.T) {
	k := newKernel(4 * gib)
	k.read(0, gib/2)
	k.read(0, gib/8) // a rank that is a little late
	k.read(gib/2, 4*gib)
	k.requests = 0
	k.read(0, gib/8)
	assert.Zero(t, k.requests)
}

// touch reads around a page that is missing, as the kernel does for a mapping.
func (k *kernel) touch(off int64) {
	if !k.pages[off/pageSize] {
		from := max(off-view.KernelRead/2, 0)
		to := min(from+view.KernelRead, k.file.Size)
		for k.pages[from/pageSize] {
			from += pageSize
		}
		for k.pages[to/pageSize-1] {
			to -= pageSize
		}
		k.requests++
		k.set(from, to, true)
		k.rule.Note(k.file, view.Read{Off: from, Length: to - from})
	}
}

func TestAMappingThatIsCopiedInBlocksIsPagedLikeAStream(t *testing.T) {
	for _, c := range []struct {
		block     int64
		backwards bool
	}{{mib / 4, false}, {mib, false}, {mib, true}, {2 * mib, true}, {4 * mib, false}, {8 * mib, true}, {64 * mib, false}} {
		k := newKernel(gib)
		for block := int64(0); block < gib; block += c.block {
			last := block + c.block - pageSize
			k.touch(block)
			k.touch(last)
			for off := int64(0); off < c.block; off += pageSize {
				k.touch(map[bool]int64{false: block + off, true: last - off}[c.backwards])
			}
		}
		assert.Less(t, k.requests, 400, c)
	}
}
