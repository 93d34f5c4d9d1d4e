package snapshot

import (
	"container/list"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/snapshot/format"
)

const (
	bufferSize = format.MaxFrame + format.Slack
	// buffers bounds the memory for decoded frames, at 16 MiB.
	buffers = 128
	// maxPreparing is the most frames being decoded before anyone has asked.
	maxPreparing = 32
	// idleAfter is how long without a read it takes to give the memory back.
	idleAfter = 5 * time.Second
)

// frames serves all the snapshots of a process, so that its bound is theirs together.
var frames = newFrameCache(buffers, idleAfter)

type frameKey struct {
	snapshot *Snapshot
	number   int
}

// A decoding is a frame that is decoded, or on its way.
type decoding struct {
	key  frameKey
	done chan struct{}
	// data and err belong to the one who decodes until done is closed.
	data []byte
	err  error

	users  int           // keep data from being reused
	unused *list.Element // its place in frameCache.unused while users is 0
}

// A frameCache keeps the frames that were decoded last. Its buffers are mapped
// outside the Go heap, where they cost no garbage and can be returned at once.
//
// A buffer is taken only when the stored frame is at hand, so nobody who waits
// for the network keeps others from decoding.
type frameCache struct {
	capacity    int
	idleAfter   time.Duration
	spareWorker chan *decoding

	mu        sync.Mutex // guards all below, and each decoding's users and unused
	released  sync.Cond  // a buffer may have become available
	decodings map[frameKey]*decoding
	unused    list.List // of *decoding, least recently used first
	arena     []byte    // nil when idle
	free      [][]byte
	preparing int
	busy      bool // since the last check for idleness
	// streaks holds, for frames that were read lately, how many frames before
	// each were read in a row. Any number of readers can be followed so.
	streaks, oldStreaks map[frameKey]int
}

func newFrameCache(capacity int, idleAfter time.Duration) *frameCache {
	c := &frameCache{capacity: capacity, idleAfter: idleAfter, spareWorker: make(chan *decoding), decodings: map[frameKey]*decoding{}}
	c.released.L = &c.mu
	return c
}

// visit notes a read of a frame. If it is the first lately, visit returns the
// frame's streak.
func (c *frameCache) visit(key frameKey) (streak int, first bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.streaks[key] > 0 || c.oldStreaks[key] > 0 {
		return 0, false
	}
	if c.streaks == nil || len(c.streaks) >= c.capacity/2 {
		c.oldStreaks, c.streaks = c.streaks, make(map[frameKey]int, c.capacity/2)
	}
	before := frameKey{key.snapshot, key.number - 1}
	streak = max(c.streaks[before], c.oldStreaks[before])
	c.streaks[key] = streak + 1
	return streak, true
}

// has reports whether a frame is decoded, or on its way.
func (c *frameCache) has(key frameKey) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.decodings[key] != nil
}

// copy copies from an offset of a frame to p, as much as both allow.
func (c *frameCache) copy(ctx context.Context, key frameKey, p []byte, offset int) (int, error) {
	for {
		c.mu.Lock()
		d, mine := c.use(key)
		c.mu.Unlock()
		if mine {
			c.decode(ctx, d)
		} else if err := d.wait(ctx); err != nil {
			c.release(d)
			return 0, err
		}
		n, err := 0, d.err
		if err == nil {
			n = copy(p, d.data[offset:])
		}
		c.release(d)
		// Another's failure may only mean that they gave up, so try in person.
		if err == nil || mine {
			return n, err
		}
	}
}

func (d *decoding) wait(ctx context.Context) error {
	select {
	case <-d.done:
		return nil
	default: // only now use ctx.Done, which the mount takes as a sign of waiting
	}
	select {
	case <-d.done:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// prepare starts to decode a frame, unless it is known or too many are under way.
func (c *frameCache) prepare(key frameKey) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.decodings[key] != nil || c.preparing == maxPreparing {
		return
	}
	d, _ := c.use(key)
	c.preparing++
	select {
	case c.spareWorker <- d:
	default:
		go c.work(d)
	}
}

// work decodes d and whatever it is handed soon after. A new goroutine for each
// frame would spend a third of the decoding's time on growing its stack.
func (c *frameCache) work(d *decoding) {
	idle := time.NewTimer(c.idleAfter)
	for {
		c.decode(context.Background(), d)
		c.release(d)
		c.mu.Lock()
		c.preparing--
		c.mu.Unlock()
		idle.Reset(c.idleAfter)
		select {
		case d = <-c.spareWorker:
		case <-idle.C:
			return
		}
	}
}

// use returns the decoding of key, and whether the caller must carry it out.
// c.mu is held.
func (c *frameCache) use(key frameKey) (d *decoding, mine bool) {
	d = c.decodings[key]
	if mine = d == nil; mine {
		d = &decoding{key: key, done: make(chan struct{})}
		c.decodings[key] = d
	} else if d.users == 0 {
		c.unused.Remove(d.unused)
	}
	d.users++
	c.busy = true
	return d, mine
}

func (c *frameCache) release(d *decoding) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if d.users--; d.users == 0 && d.err == nil {
		d.unused = c.unused.PushBack(d)
		c.released.Signal()
	}
}

// decode completes d. A failure is forgotten at once.
func (c *frameCache) decode(ctx context.Context, d *decoding) {
	defer close(d.done)
	var buf []byte
	d.err = d.key.snapshot.withStored(ctx, d.key.number, func(f format.Frame, stored []byte) (err error) {
		if buf, err = c.takeBuffer(); err == nil {
			d.data, err = buf[:f.Raw], f.Decode(buf, stored)
		}
		return err
	})
	if d.err == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.decodings, d.key)
	if buf != nil {
		c.free = append(c.free, buf)
		c.released.Signal()
	}
}

func (c *frameCache) takeBuffer() ([]byte, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.arena == nil {
		arena, err := unix.Mmap(-1, 0, c.capacity*bufferSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
		if err != nil {
			return nil, fmt.Errorf("memory to decode into: %v", err) //nolint:errorlint // the errno is not the file's
		}
		for c.arena = arena; len(arena) > 0; arena = arena[bufferSize:] {
			c.free = append(c.free, arena[:bufferSize:bufferSize])
		}
		time.AfterFunc(c.idleAfter, c.dropIfIdle)
	}
	for len(c.free) == 0 && c.unused.Len() == 0 {
		c.released.Wait()
	}
	if last := len(c.free) - 1; last >= 0 {
		buf := c.free[last]
		c.free = c.free[:last]
		return buf, nil
	}
	oldest := c.unused.Remove(c.unused.Front()).(*decoding)
	delete(c.decodings, oldest.key)
	return oldest.data[:bufferSize], nil
}

// dropIfIdle runs every idleAfter while the arena is mapped.
func (c *frameCache) dropIfIdle() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.busy || c.unused.Len() < len(c.decodings) {
		c.busy = false
		time.AfterFunc(c.idleAfter, c.dropIfIdle)
		return
	}
	_ = unix.Munmap(c.arena) // fails only for a range that was not mapped
	clear(c.decodings)
	c.unused.Init()
	c.arena, c.free, c.streaks, c.oldStreaks = nil, nil, nil, nil
}
