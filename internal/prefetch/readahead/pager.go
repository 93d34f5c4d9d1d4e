package readahead

import (
	"context"
	"os"

	"kestrel.example/treecache/internal/item"
)

// By itself the kernel reads a FUSE file 128 KiB ahead, on the rank's own time, and fills all
// memory with pages that are never read again. So the near part of a long stream's window
// goes on into the page cache, and pages behind the stream are dropped, to be used again.

const (
	// A stream is paged from minPaged on, by a quarter of its length, up to maxLead.
	minPaged, maxLead = 4 << 20, 18 << 20
	// The mount process hears nothing of reads that the page cache answers. So one chunk in holeEvery
	// is left without its last page, and the request for that tells how far ranks have come.
	holeEvery = 8
	// firstTrail is how many chunks stay in the page cache behind a node's streams,
	// until a rank comes back for one that has gone.
	firstTrail = 256
	// maxDropped bounds the memory of chunks that have gone, to 256 GiB of them.
	maxDropped = 1 << 18
)

// A PageCache is the kernel's, for the mount. No method waits, and each is only advice.
type PageCache interface {
	// ReadAhead has a range of a file read. Its requests have view.WarmerKey.
	ReadAhead(path string, off, length int64)
	// Drop frees the pages of a range that are not mapped.
	Drop(path string, off, length int64)
}

// Paging says how a Rule manages the page cache. The zero value leaves it alone.
type Paging struct {
	Cache PageCache
	// MayDrop is how many bytes may ever be dropped. No page is dropped twice, so ranks
	// that come back for them cost at most one more fetch for each node.
	MayDrop int64
}

type pager struct {
	Paging
	items Items
	lead  int64
	// trail holds the chunks that were streamed last, oldest first, up to maxTrail.
	trail    []trailed
	maxTrail int
	// dropped gives the number of each chunk that has left the trail, among all count.
	dropped map[fileChunk]int
	count   int
}

type trailed struct {
	fileChunk
	path string
}

// atHand is the context of a read that waits for nothing.
var atHand = func() context.Context {
	ctx, expire := context.WithCancel(item.WithUrgency(context.Background(), item.Ahead))
	expire()
	return ctx
}()

// follow acts on a stream's latest read.
func (p *pager) follow(r *run) {
	if number, ok := p.dropped[fileChunk{r.id, chunkAt(r.end - 1)}]; ok { // a slower rank, or another epoch
		p.maxTrail = max(p.maxTrail, 2*(p.count-number))
	}
	if p.Cache != nil && r.credit >= minPaged && !r.Streamed {
		p.readAhead(r)
		p.dropBehind(r)
	}
}

// readAhead pages only what has reached the node. A rank may come to wait for any page that is being read,
// so such a read is as urgent as its own, and many streams would ask storage for more than it can give in time.
func (p *pager) readAhead(r *run) {
	to := min(r.end+min(r.credit/4+2*item.ChunkSize, p.lead), r.fetched)
	reads := batch{give: p.Cache.ReadAhead}
	defer reads.flush()
	// The kernel is at work on what comes next.
	for at := max(r.paged, chunkEnd(r.end+slack)); at < to && p.items.ReadAt(atHand, item.ChunkOf(r.Path, chunkAt(at)), nil, 0) == nil; at += item.ChunkSize {
		length := int64(item.ChunkSize)
		if chunkAt(at)%holeEvery == holeEvery-1 {
			length -= int64(os.Getpagesize())
		}
		reads.add(r.Path, at, length)
		r.paged = at + item.ChunkSize
		r.to = max(r.to, r.paged+slack)
	}
}

func (p *pager) dropBehind(r *run) {
	if r.start > 0 { // a shard's first pages stay, since the kernel reads ahead into them from the shard before
		r.passed = max(r.passed, chunkEnd(r.start+slack))
	}
	passed := r.end
	if r.paged >= r.Size { // no request may tell of the last chunks
		passed = r.paged
	}
	for ; r.passed+item.ChunkSize <= passed; r.passed += item.ChunkSize {
		p.trail, p.count = append(p.trail, trailed{fileChunk{r.id, chunkAt(r.passed)}, r.Path}), p.count+1
	}
	drops := batch{give: p.Cache.Drop}
	defer drops.flush()
	for ; len(p.trail) > p.maxTrail; p.trail = p.trail[1:] {
		oldest := p.trail[0]
		if _, again := p.dropped[oldest.fileChunk]; !again && len(p.dropped) < int(min(p.MayDrop/item.ChunkSize, maxDropped)) {
			p.dropped[oldest.fileChunk] = p.count - len(p.trail)
			drops.add(oldest.path, int64(oldest.index)*item.ChunkSize, item.ChunkSize)
		}
	}
}

// A batch joins ranges that adjoin. Threads that work on one file's pages at once only spin on its lock.
type batch struct {
	give        func(path string, off, length int64)
	path        string
	off, length int64
}

func (b *batch) add(path string, off, length int64) {
	if path != b.path || off != b.off+b.length {
		b.flush()
		b.path, b.off = path, off
	}
	b.length += length
}

func (b *batch) flush() {
	if b.length > 0 {
		b.give(b.path, b.off, b.length)
	}
	b.length = 0
}
