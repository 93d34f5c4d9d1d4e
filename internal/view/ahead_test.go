package view

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

const mib, gib = 1 << 20, 1 << 30

func roomy(ahead int64) *streams { return newStreams(Room{Ahead: ahead, Node: 1 << 40, Job: 1 << 40}) }

func hugeFile() *liveNode { return &liveNode{entry: item.Entry{Size: gib}} }

// readInOrder reads from off up to end, and returns the end of what was fetched ahead.
func readInOrder(t *testing.T, ss *streams, file *liveNode, off, end int64) (fetched int64) {
	for ; off < end; off += KernelRead {
		if next := ss.note(file, off, KernelRead); next.from < next.to {
			require.GreaterOrEqual(t, next.from, fetched, "a chunk was asked for twice")
			fetched = next.to
		}
	}
	return fetched
}

func TestTheWindowGrowsWithTheStreamUpToItsLimit(t *testing.T) {
	ss, file := roomy(gib), hugeFile()
	assert.EqualValues(t, 2*mib, readInOrder(t, ss, file, 0, KernelRead))
	assert.EqualValues(t, (1+growthFromStart)*4*mib, readInOrder(t, ss, file, KernelRead, 4*mib))
	assert.EqualValues(t, 200*mib+maxWindow, readInOrder(t, ss, file, 4*mib, 200*mib))
	assert.Equal(t, file.entry.Size, readInOrder(t, ss, file, 200*mib, file.entry.Size))
}

func TestReadsThatComeOutOfOrderOrTwiceAreOneStream(t *testing.T) {
	ss, file := roomy(gib), hugeFile()
	for off := int64(0); off < 100*mib; off += 3 * KernelRead {
		for _, i := range []int64{0, 2, 1, 1, 2} {
			ss.note(file, off+i*KernelRead, KernelRead)
		}
	}
	require.Len(t, ss.all, 1)
	assert.Greater(t, ss.all[0].fetched, int64(100*mib+maxWindow))
}

func TestTheStartsOfManyFilesWasteLittleAndSlowNoLaterStream(t *testing.T) {
	const budget = 64 * mib
	for _, start := range []int64{mib, 20 * mib} {
		ss, wasted := roomy(budget), int64(0)
		for range 300 {
			wasted += max(readInOrder(t, ss, hugeFile(), 0, start)-start, 0)
		}
		assert.Less(t, wasted, 2*budget+300*start/8)
		assert.Equal(t, 3*start+2*budget, readInOrder(t, ss, hugeFile(), 0, 3*start+budget))
	}
}

func TestShardsAreFetchedAheadToWhereEarlierOnesEnded(t *testing.T) {
	const shard = 7 * mib
	ss := roomy(16 * mib)
	for range 3 {
		readInOrder(t, ss, hugeFile(), 100*mib, 100*mib+shard)
	}
	assert.EqualValues(t, 100*mib+shard, readInOrder(t, ss, hugeFile(), 100*mib, 100*mib+shard/2))
}

func TestLessIsFetchedAheadInALibrary(t *testing.T) {
	for name, want := range map[string]int64{"libm.so.6": 4 * mib, "_ssl.so": 4 * mib, "table.sorted": 18 * mib} {
		file := hugeFile()
		file.name = name
		assert.Equal(t, want, readInOrder(t, roomy(gib), file, 0, 2*mib), name)
	}
}

func TestSeeksAllOverAFileFetchItOnce(t *testing.T) {
	ss, file := roomy(gib), &liveNode{entry: item.Entry{Size: 80*mib + 1}}
	var fetched []int64
	for i := range int64(30) {
		if next := ss.note(file, (1+2*i)*mib, 4096); next.from < next.to {
			require.GreaterOrEqual(t, i, int64(10))
			require.EqualValues(t, len(fetched)*8*mib, next.from)
			fetched = append(fetched, next.to)
		}
	}
	require.Len(t, fetched, 11)
	assert.Equal(t, file.entry.Size, fetched[10])
}

func TestScatteredReadsFetchNothingAheadInAFileThatWouldNotFit(t *testing.T) {
	ss, file, random := roomy(gib/2), hugeFile(), rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		next := ss.note(file, random.Int64N(file.entry.Size)&^4095, 4096)
		require.Equal(t, next.from, next.to)
	}
	for _, lone := range [][2]int64{{0, 16 << 10}, {500 * mib, KernelRead}} { // a header, and a page fault
		next := ss.note(hugeFile(), lone[0], lone[1])
		assert.Equal(t, next.from, next.to)
	}
}

func TestStreamsShareTheBudgetUntilTheyEnd(t *testing.T) {
	const budget, readers, end = 32 * mib, 8, 64 * mib
	ss := roomy(budget)
	files, fetched := make([]*liveNode, readers), make([]int64, readers)
	for off := int64(0); off < end; off += KernelRead {
		for i := range files {
			if off == 0 {
				files[i] = hugeFile()
			}
			fetched[i] = max(fetched[i], readInOrder(t, ss, files[i], off, off+KernelRead))
		}
	}
	for _, f := range fetched {
		assert.EqualValues(t, end+budget/readers, f)
	}
	assert.EqualValues(t, end+4*budget, readInOrder(t, ss, files[0], end, end+3*budget))
}

func TestInALargeJobLittleIsFetchedPastTheEndsOfShards(t *testing.T) {
	const ranks, shard = 4, 8 * mib
	ss, file := roomy(gib), hugeFile()
	ss.room.Job = 100 * ss.room.Node
	var fetched int64
	for off := int64(0); off < shard; off += KernelRead {
		for rank := range int64(ranks) {
			at := (1+rank)*10*shard + off
			fetched = max(fetched, readInOrder(t, ss, file, at, at+KernelRead))
		}
	}
	assert.EqualValues(t, ranks*10*shard+shard+growth*shard/ranks, fetched)
}

func TestShardsAreNoScatteredReads(t *testing.T) {
	const budget, shard = 16 * mib, 40 * mib
	ss := newStreams(Room{Ahead: budget, Node: 16 * mib, Job: 16 * mib})
	for range 20 {
		file := hugeFile()
		require.False(t, ss.note(file, shard, KernelRead).byPieces)
		require.GreaterOrEqual(t, readInOrder(t, ss, file, shard+KernelRead, 2*shard), int64(2*shard))
	}
}

func TestReadingAFileFromItsStartPrefetchesItsNextChunks(t *testing.T) {
	f := newFake().file("/f", make([]byte, 2*item.ChunkSize+1))
	require.NoError(t, f.open(t, "/f").ReadAt(t.Context(), make([]byte, 2*KernelRead), 0))
	assert.Equal(t, []item.Key{item.ChunkOf("/f", 1), item.ChunkOf("/f", 2)}, f.prefetched)
}

// byPieces reads each record of some new files once, and returns the share of the reads that went by pieces.
func byPieces(ss *streams, files, size, record int) float64 {
	nodes, count := make([]*liveNode, files), 0
	order := rand.New(rand.NewPCG(1, 1)).Perm(files * size / record)
	for _, i := range order {
		file := nodes[i%files]
		if file == nil {
			file = newFile(int64(size))
			nodes[i%files] = file
		}
		if ss.note(file, int64(i/files*record), int64(record)).byPieces {
			count++
		}
	}
	return float64(count) / float64(len(order))
}

func TestShuffledRecordsGoByPiecesOnceTheirChunksWouldNotFit(t *testing.T) {
	for _, record := range []int{4 << 10, 32 << 10, KernelRead} {
		room := Room{Ahead: 4 * mib, Node: 32 * mib, Job: 64 * mib}
		assert.Zero(t, byPieces(newStreams(room), 1, 60*mib, record), "they fit")
		ss := newStreams(room)
		assert.Greater(t, byPieces(ss, 1, 96*mib, record), 0.95, record)
		assert.Greater(t, byPieces(newStreams(room), 12, 8*mib, record), 0.93, record)
		many := newStreams(Room{Ahead: 4 * mib, Node: 32 * mib, Job: 200 * mib})
		for i := range int64(20) {
			require.Equal(t, i >= 16, many.note(newFile(2*mib), mib, int64(record)).byPieces)
		}

		file := hugeFile() // a reader that goes on is a stream again
		assert.Greater(t, readInOrder(t, ss, file, 900*mib, 920*mib), int64(920*mib))
		assert.False(t, ss.note(file, 920*mib, KernelRead).byPieces)
	}
}

func TestRecordsThatAreShuffledFileByFileGoByChunks(t *testing.T) {
	ss := newStreams(Room{Ahead: 4 * mib, Node: 64 * mib, Job: 64 * mib})
	for range 20 {
		require.Zero(t, byPieces(ss, 1, 8*mib, 32<<10))
	}
}
