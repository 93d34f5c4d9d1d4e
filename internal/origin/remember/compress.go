package remember

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/image/pack"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/wire"
)

// To compress a stack costs about as much as all else that a node does in a launch, so a machine that did it alone would
// end late. While the scribe's cores are all busy, the job's last nodes take turns. That adds a third to what the
// scribe receives, so with a core to spare it does the work itself. See journal/scribe.md.

const (
	// mostCompressors is how many nodes take turns, and turnsEach how many chunks one has at a time.
	mostCompressors, turnsEach = 8, 2
	// A node that has failed or been slower than lateAfter is passed over for restAfterFailure.
	lateAfter, restAfterFailure = 5 * time.Second, 20 * time.Second
)

// newTurns returns the turns of a job of so many nodes, each as its node's number. The first root has enough to do.
func newTurns(nodes int) chan int {
	turns := make(chan int, mostCompressors*turnsEach)
	for range turnsEach {
		turns <- nodes - 1
		for node := max(nodes-mostCompressors, 1); node < nodes-1; node++ {
			turns <- node
		}
	}
	return turns
}

// chunkOf returns an item's content, compressed unless it is to share a frame.
func (s *Scribe) chunkOf(ctx context.Context, f fetched) (pack.Chunk, error) {
	if f.length <= pack.Shared {
		answer, err := s.cache.Whole(ctx, f.key)
		return pack.NewChunk(answer.Body), err
	}
	if len(s.spec.Nodes) <= 2 || !s.isCrowded() {
		return s.compressHere(ctx, f.key)
	}
	node := <-s.turns
	rest := time.Duration(0)
	defer func() { time.AfterFunc(rest, func() { s.turns <- node }) }()
	if node != len(s.spec.Nodes)-1 {
		if chunk, err := s.compressOn(ctx, node, f.key); err == nil {
			return chunk, nil
		}
		rest = restAfterFailure
	}
	return s.compressHere(ctx, f.key)
}

func (s *Scribe) compressOn(ctx context.Context, node int, key item.Key) (pack.Chunk, error) {
	ctx, cancel := context.WithTimeout(ctx, lateAfter)
	defer cancel()
	reply, err := s.Ask(ctx, node, key.Append(nil))
	if err != nil {
		return pack.Chunk{}, err
	}
	return pack.DecodeChunk(reply)
}

// Compress answers the Ask of another node's Scribe.
func (s *Scribe) Compress(ctx context.Context, request []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, lateAfter)
	defer cancel()
	r := wire.NewReader(request)
	key := item.ReadKey(r)
	if err := r.Close(); err != nil {
		return nil, err
	}
	chunk, err := s.compressHere(ctx, key)
	return chunk.Encode(), err
}

func (s *Scribe) compressHere(ctx context.Context, key item.Key) (chunk pack.Chunk, _ error) {
	answer, err := s.cache.Whole(ctx, key)
	if err != nil {
		return chunk, err
	}
	select {
	case s.cores <- struct{}{}:
		defer func() { <-s.cores }()
	case <-ctx.Done():
		return chunk, ctx.Err()
	}
	s.contention.measure(func() { chunk = pack.Compressed(answer.Body, format.CompressFast) })
	return chunk, nil
}

// contention is how much of late compressing has had to wait for a core.
type contention struct {
	mu           sync.Mutex // guards the fields below
	elapsed, ran time.Duration
}

func (c *contention) measure(work func()) {
	const lately = 200 * time.Millisecond
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began, before := time.Now(), threadTime()
	work()
	elapsed, ran := time.Since(began), threadTime()-before
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.elapsed, c.ran = c.elapsed+elapsed, c.ran+ran; c.ran > lately {
		c.elapsed, c.ran = c.elapsed/2, c.ran/2
	}
}

func (c *contention) isHigh() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.elapsed > c.ran+c.ran/8
}

func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // Linux has this clock
	return time.Duration(t.Nano())
}
