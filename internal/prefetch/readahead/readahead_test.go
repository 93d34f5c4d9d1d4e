package readahead

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

const mib, gib = 1 << 20, 1 << 30

// A reader drives a Rule, and notes what that fetches.
type reader struct {
	Items
	*Rule
	fetched []item.Key
	thread  uint32
	// full says that the job is crowded.
	full bool
}

func newReader(room view.Room) *reader {
	rd := &reader{}
	rd.Rule = New(rd, room, func() bool { return rd.full }, Paging{})
	return rd
}

func (rd *reader) Prefetch(key item.Key) { rd.fetched = append(rd.fetched, key) }

// An outlook is what follows from a read: its own kind of item, and the span of what is fetched ahead.
type outlook struct {
	kind     item.Kind
	from, to int64
}

func (rd *reader) note(file view.LargeFile, off, length int64) outlook {
	before := len(rd.fetched)
	next := outlook{kind: rd.Note(file, view.Read{Off: off, Length: length, Thread: rd.thread})}
	if keys := rd.fetched[before:]; len(keys) > 0 {
		last, length := keys[len(keys)-1].Range()
		next.from, _ = keys[0].Range()
		next.to = min(last+length, file.Size)
	}
	return next
}

func roomy(ahead int64) *reader {
	return newReader(view.Room{Ahead: ahead, Node: 1 << 40, Job: 1 << 40})
}

var filesMade atomic.Int64

// newFile returns a file with a path of its own.
func newFile(size int64) view.LargeFile {
	return view.LargeFile{Path: fmt.Sprint("/", filesMade.Add(1)), Size: size}
}

func hugeFile() view.LargeFile { return newFile(gib) }

// readInOrder reads from off up to end, and returns the end of what was fetched ahead.
func readInOrder(t *testing.T, rd *reader, file view.LargeFile, off, end int64) (fetched int64) {
	for ; off < end; off += view.KernelRead {
		if next := rd.note(file, off, view.KernelRead); next.from < next.to {
			require.GreaterOrEqual(t, next.from, fetched, "a chunk was asked for twice")
			fetched = next.to
		}
	}
	return fetched
}

func TestTheWindowGrowsWithTheStreamUpToItsLimit(t *testing.T) {
	rd, file := roomy(gib), hugeFile()
	assert.EqualValues(t, 2*mib, readInOrder(t, rd, file, 0, view.KernelRead))
	assert.EqualValues(t, (1+growthFromStart)*4*mib, readInOrder(t, rd, file, view.KernelRead, 4*mib))
	assert.EqualValues(t, 200*mib+maxWindow, readInOrder(t, rd, file, 4*mib, 200*mib))
	assert.Equal(t, file.Size, readInOrder(t, rd, file, 200*mib, file.Size))
}

func TestReadsThatComeOutOfOrderOrTwiceAreOneStream(t *testing.T) {
	rd, file := roomy(gib), hugeFile()
	for off := int64(0); off < 100*mib; off += 3 * view.KernelRead {
		for _, i := range []int64{0, 2, 1, 1, 2} {
			rd.note(file, off+i*view.KernelRead, view.KernelRead)
		}
	}
	assert.Equal(t, slices.Collect(item.Cover(item.KindChunk, file.Path, mib, 101*mib+maxWindow)), rd.fetched)
}

func TestThreadsThatTakeBlocksInTurnAreOneStream(t *testing.T) {
	const threads = 4
	rd, file := roomy(gib), hugeFile()
	for round := int64(0); round < 100*mib; round += threads * mib {
		for off := round; off < round+mib; off += view.KernelRead {
			for thread := range int64(threads) {
				rd.thread = uint32(thread)
				rd.note(file, off+thread*mib, view.KernelRead)
			}
		}
	}
	assert.Subset(t, rd.fetched, slices.Collect(item.Cover(item.KindChunk, file.Path, 2*threads*mib, 150*mib)))
}

func TestTheStartsOfManyFilesWasteLittleAndSlowNoLaterStream(t *testing.T) {
	const budget = 64 * mib
	for _, start := range []int64{mib, 20 * mib} {
		rd, wasted := roomy(budget), int64(0)
		for range 300 {
			wasted += max(readInOrder(t, rd, hugeFile(), 0, start)-start, 0)
		}
		assert.Less(t, wasted, 2*budget+300*start/8)
		assert.Equal(t, 3*start+2*budget, readInOrder(t, rd, hugeFile(), 0, 3*start+budget))
	}
}

func TestShardsAreFetchedAheadToWhereEarlierOnesEnded(t *testing.T) {
	const shard = 7 * mib
	rd := roomy(16 * mib)
	for range 3 {
		readInOrder(t, rd, hugeFile(), 100*mib, 100*mib+shard)
	}
	assert.EqualValues(t, 100*mib+shard, readInOrder(t, rd, hugeFile(), 100*mib, 100*mib+shard/2))
}

func TestAShardIsTakenToBeAsLongAsTheShorterOfTheLastTwo(t *testing.T) {
	const start, begun = 100 * mib, 2 * view.KernelRead
	rd := roomy(gib)
	for _, c := range []struct{ shard, ahead int64 }{{30, 1}, {20, 1}, {30, 20}, {30, 20}, {1, 30}, {30, 1}} {
		file := hugeFile()
		assert.Equal(t, start+c.ahead*mib, max(readInOrder(t, rd, file, start, start+begun), start+mib))
		readInOrder(t, rd, file, start+begun, start+c.shard*mib)
	}
}

func TestAShardThatBeginsWhereAnotherRankHasEndedGetsItsOwnWindow(t *testing.T) {
	const start, shard, begun = 100 * mib, 15 * mib, 2 * view.KernelRead
	rd, file := roomy(32*mib), hugeFile()
	for range 5 {
		readInOrder(t, rd, hugeFile(), start, start+shard)
	}
	readInOrder(t, rd, file, start, start+shard)
	readInOrder(t, rd, hugeFile(), start, start+shard)
	rd.thread++
	assert.EqualValues(t, start+2*shard, readInOrder(t, rd, file, start+shard, start+shard+begun))
}

func TestLessIsFetchedAheadInALibrary(t *testing.T) {
	for name, want := range map[string]int64{"libm.so.6": 4 * mib, "_ssl.so": 4 * mib, "bin/python3": 4 * mib, "table.sorted": 18 * mib} {
		file := hugeFile()
		file.Path = "/a.so.1/" + name
		assert.Equal(t, want, readInOrder(t, roomy(gib), file, 0, 2*mib), name)
	}
}

func TestSeeksAllOverAFileFetchItOnce(t *testing.T) {
	rd, file := roomy(gib), newFile(80*mib+1)
	var fetched []int64
	for i := range int64(30) {
		rd.thread++ // or this would be a stride
		if next := rd.note(file, (1+2*i)*mib, 4096); next.from < next.to {
			require.GreaterOrEqual(t, i, int64(10))
			require.EqualValues(t, len(fetched)*8*mib, next.from)
			fetched = append(fetched, next.to)
		}
	}
	require.Len(t, fetched, 11)
	assert.Equal(t, file.Size, fetched[10])
}

func TestScatteredReadsFetchNothingAheadInAFileThatWouldNotFit(t *testing.T) {
	rd, file, random := roomy(gib/2), hugeFile(), rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		next := rd.note(file, random.Int64N(file.Size)&^4095, 4096)
		require.Equal(t, next.from, next.to)
	}
	for _, lone := range [][2]int64{{0, 16 << 10}, {500 * mib, view.KernelRead}} { // a header, and a page fault
		next := rd.note(hugeFile(), lone[0], lone[1])
		assert.Equal(t, next.from, next.to)
	}
}

func TestStreamsShareTheBudgetUntilTheyEnd(t *testing.T) {
	const budget, readers, end = 32 * mib, 8, 64 * mib
	rd := roomy(budget)
	files, fetched := make([]view.LargeFile, readers), make([]int64, readers)
	for off := int64(0); off < end; off += view.KernelRead {
		for i := range files {
			if off == 0 {
				files[i] = hugeFile()
			}
			fetched[i] = max(fetched[i], readInOrder(t, rd, files[i], off, off+view.KernelRead))
		}
	}
	for _, f := range fetched {
		assert.EqualValues(t, end+budget/readers, f)
	}
	assert.EqualValues(t, end+4*budget, readInOrder(t, rd, files[0], end, end+3*budget))
}

func TestInALargeJobLittleIsFetchedPastTheEndsOfShards(t *testing.T) {
	const ranks, shard = 4, 8 * mib
	rd, file := roomy(gib), hugeFile()
	rd.room.Job = 100 * rd.room.Node
	var fetched int64
	for off := int64(0); off < shard; off += view.KernelRead {
		for rank := range int64(ranks) {
			at := (1+rank)*10*shard + off
			rd.thread = uint32(rank)
			fetched = max(fetched, readInOrder(t, rd, file, at, at+view.KernelRead))
		}
	}
	assert.EqualValues(t, ranks*10*shard+shard+growth*shard/ranks, fetched)
}

func TestShardsAreNoScatteredReads(t *testing.T) {
	const budget, shard = 16 * mib, 40 * mib
	rd := newReader(view.Room{Ahead: budget, Node: 16 * mib, Job: 16 * mib})
	for range 20 {
		file := hugeFile()
		require.Equal(t, item.KindChunk, rd.note(file, shard, view.KernelRead).kind)
		require.GreaterOrEqual(t, readInOrder(t, rd, file, shard+view.KernelRead, 2*shard), int64(2*shard))
	}
}

func TestStridesAreFetchedAheadAndNothingBetweenThem(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		length := item.MinPiece << random.IntN(10)
		step := int64(2*length + random.IntN(2000)*item.MinPiece)
		rd, file, first, used := roomy(gib), newFile(100*step), step/2&^4095, map[item.Key]bool{}
		for block := first; block < file.Size; block += step {
			for key := range item.Cover(item.KindChunk, file.Path, block, block+int64(length)) {
				require.True(t, block < 6*step || used[key] || slices.Contains(rd.fetched, key), "%d bytes in %d, at %d", length, step, block)
				used[key] = true
			}
			for off := 0; off < length; off += view.KernelRead {
				rd.note(file, block+int64(off), int64(min(length, view.KernelRead)))
			}
		}
		assert.LessOrEqual(t, len(slices.DeleteFunc(rd.fetched, func(key item.Key) bool { return used[key] })), 16, "%d bytes in %d", length, step)
	}
}

func TestAStrideThatGoesOnInOrderIsAStream(t *testing.T) {
	rd, file := roomy(gib), hugeFile()
	for off := int64(10 * mib); off < 100*mib; off += 10 * mib {
		rd.note(file, off, 4096)
	}
	rd.fetched = nil
	readInOrder(t, rd, file, 100*mib+view.KernelRead, 104*mib)
	assert.Subset(t, rd.fetched, slices.Collect(item.Cover(item.KindChunk, file.Path, 102*mib, 110*mib)))
}

// byPieces reads each record of some new files once, and returns the share of the reads that went by pieces.
func byPieces(rd *reader, files, size, record int) float64 {
	nodes, count := make([]view.LargeFile, files), 0
	order := rand.New(rand.NewPCG(1, 1)).Perm(files * size / record)
	for _, i := range order {
		file := nodes[i%files]
		if file.Size == 0 {
			file = newFile(int64(size))
			nodes[i%files] = file
		}
		if rd.note(file, int64(i/files*record), int64(record)).kind == item.KindPiece {
			count++
		}
	}
	return float64(count) / float64(len(order))
}

func crowded(room view.Room) *reader {
	rd := newReader(room)
	rd.full = true
	return rd
}

func TestShuffledRecordsGoByPiecesOnceTheirChunksWouldNotFit(t *testing.T) {
	for _, record := range []int{4 << 10, 32 << 10, view.KernelRead} {
		room := view.Room{Ahead: 4 * mib, Node: 32 * mib, Job: 64 * mib}
		assert.Zero(t, byPieces(newReader(room), 30, 2*mib, record), "they fit")
		assert.Zero(t, byPieces(crowded(room), 1, 7*mib, record), "the job can keep that for good")
		rd := crowded(room)
		assert.Greater(t, byPieces(rd, 1, 96*mib, record), 0.95, record)
		assert.Greater(t, byPieces(crowded(room), 12, 8*mib, record), 0.93, record)
		many := crowded(view.Room{Ahead: 4 * mib, Node: 32 * mib, Job: 200 * mib})
		for i := range int64(20) {
			require.Equal(t, i >= 6, many.note(newFile(2*mib), mib, int64(record)).kind == item.KindPiece, i)
		}

		file := hugeFile() // a reader that goes on is a stream again
		assert.Greater(t, readInOrder(t, rd, file, 880*mib, 920*mib), int64(920*mib))
		assert.False(t, rd.note(file, 920*mib, view.KernelRead).kind == item.KindPiece)
	}
}

func TestRecordsThatAreShuffledFileByFileGoByChunks(t *testing.T) {
	rd := crowded(view.Room{Ahead: 4 * mib, Node: 512 * mib, Job: 512 * mib})
	for range 40 {
		require.Zero(t, byPieces(rd, 1, 8*mib, 32<<10))
	}
}
