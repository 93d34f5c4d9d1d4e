package fuse

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
)

// announce makes so many reads that wait for a second, and returns the numbers of those that were served.
func (tm *timer) announce(reads int, size uint32, thread func(read int) uint32) (served []int) {
	var all sync.WaitGroup
	codes := make([]fuse.Status, reads)
	tm.delay = time.Second
	for i := range reads {
		in := fuse.ReadIn{InHeader: fuse.InHeader{NodeId: fuse.FUSE_ROOT_ID, Unique: uint64(i)}, Offset: uint64(i) * uint64(size), Size: size}
		in.Pid = thread(i)
		all.Go(func() { _, codes[i] = tm.fs.read(&in, time.Now(), make([]byte, size)) })
		synctest.Wait()
	}
	all.Wait()
	for i, code := range codes {
		if code.Ok() {
			served = append(served, i)
		}
	}
	return served
}

// noThread is above any process ID.
const noThread = 1 << 23

func oneThread(int) uint32 { return noThread }

func TestWaitingReadsTakeAShareOfTheJobsRAM(t *testing.T) {
	withTimer(t, nil, func(t *testing.T, tm *timer) {
		const ram, size = 256 << 20, 128 << 10
		tm.fs.room.roomSize = roomFor(ram, maxBackground)
		served := tm.announce(1000, size, oneThread)
		assert.Len(t, served, int(ram/8/share(size))+perStream)
		assert.Zero(t, tm.fs.Counters.errors.Load())
		assert.Len(t, tm.announce(1000, size, func(i int) uint32 { return noThread + uint32(i/2) }), 1000, "threads that read in order")
		assert.Zero(t, tm.fs.room.used.Load())
		assert.Empty(t, tm.fs.room.streams)
	})
}

func TestWithNoRoomOnlyAThreadsLastTwoPagesAreAwaited(t *testing.T) {
	withTimer(t, nil, func(t *testing.T, tm *timer) {
		tm.fs.room.roomSize = roomFor(1<<40, 4)
		assert.Equal(t, []int{0, 1, 2, 98, 99}, tm.announce(100, 4096, oneThread))
		assert.Len(t, tm.announce(100, 4096, func(i int) uint32 { return noThread + uint32(i) }), 100, "each thread needs its page")
		assert.Len(t, tm.announce(100, 4096, func(int) uint32 { return 0 }), 100, "threads in another namespace all have that number")
		assert.Zero(t, tm.fs.Counters.errors.Load())
		assert.Empty(t, tm.fs.room.pages)
	})
}
