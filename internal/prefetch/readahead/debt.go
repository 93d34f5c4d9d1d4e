package readahead

import "kestrel.example/treecache/internal/item"

// Bytes that are fetched and not read cost only time while the job keeps all that it has fetched. Once it does not,
// they have spent a fetch that their real reader will need. So a node then takes each chunk as a loan, which its ranks
// repay by reading it soon. When it owes too much, or has lost too much, a read gets only its own pages.

// A purpose is why a chunk is taken. Each has a limit of its own.
type purpose int

const (
	forSeek purpose = iota
	forWindow
	forStream
	purposes
)

// limits has how many shares may be owed for each purpose. One share may be lost.
var limits = [purposes]int64{forSeek: 1, forWindow: 2, forStream: 2}

const (
	// shares is how many a node's cache has.
	shares = 32
	// A loan is due when ranks have read 1/dueShare of the cache, since its chunk may then have left the job.
	dueShare = 8
	// Losses are forgiven by 1/readShare of the chunks that are read whole, and of each longBout that ranks have read since they last sought.
	readShare = 32
	// A bout of longBout needs no loan for the chunk that it is in, nor for 1/readShare of its length ahead.
	longBout = 8 << 20
)

type debt struct {
	// cache is the size of the node's.
	cache int64
	// read counts the bytes that ranks have read, and soughtAt is what it was at their last seek.
	read, soughtAt int64
	loans          map[fileChunk]*loan
	// queue has the loans in the order in which they fall due, and owed their chunks' size.
	queue []*loan
	owed  [purposes]int64
	// lost counts the bytes that were unread when they fell due.
	lost int64
}

type loan struct {
	chunk       fileChunk
	why         purpose
	unread, due int64
}

// A bout is the latest part of an extent that was read with no long pause. The job may have lost what came before.
type bout struct {
	start, end, read int64
	// due is the debt.read by which it must go on.
	due int64
}

func (d *debt) nextDue() int64 { return d.read + d.cache/dueShare }

// begin is told of a read before any chunk is taken for it.
func (d *debt) begin(r *run, off int64) {
	if d.read < r.bout.due {
		return
	}
	if r.bout = (bout{start: off, end: off}); off > 0 {
		d.soughtAt = d.read
	}
}

// take reports whether the node may have the whole chunk at off, and if so counts it.
func (d *debt) take(r *run, off int64, why purpose) bool {
	chunk, share := fileChunk{r.id, chunkAt(off)}, d.cache/shares
	switch {
	case r.bout.read >= longBout && chunk.index <= chunkAt(r.end-1)+chunkAt(r.bout.read/readShare), d.loans[chunk] != nil:
		return true
	case d.lost-(d.read-d.soughtAt)/longBout*longBout/readShare >= share, d.owed[why] >= limits[why]*share:
		return false
	}
	start := int64(chunk.index) * item.ChunkSize
	end := min(start+item.ChunkSize, r.Size)
	had := max(min(r.bout.end, end)-max(r.bout.start, start), 0)
	l := &loan{chunk, why, end - start - had, d.nextDue()}
	d.loans[chunk], d.queue = l, append(d.queue, l)
	d.owed[why] += item.ChunkSize
	return true
}

// repay counts r's read from off to end, and those before it that the page cache has answered.
func (d *debt) repay(r *run, off, end int64) {
	if r.paged > r.bout.end {
		off = min(off, r.bout.end)
	}
	if r.paged >= r.Size { // no request may tell of the last chunks
		end = r.Size
	}
	for ; off < end; off = chunkEnd(off + 1) {
		bytes, whole := min(chunkEnd(off+1), end)-off, int64(0)
		if l := d.loans[fileChunk{r.id, chunkAt(off)}]; l != nil {
			if l.unread -= bytes; l.unread <= 0 {
				d.settle(l)
				whole = item.ChunkSize
			}
		} else if r.bout.read >= longBout {
			whole = bytes
		}
		d.read, r.bout.read, d.lost = d.read+bytes, r.bout.read+bytes, max(d.lost-whole/readShare, 0)
	}
	r.bout.end, r.bout.due = max(r.bout.end, end), d.nextDue()
	for ; len(d.queue) > 0 && d.queue[0].due < d.read; d.queue = d.queue[1:] {
		d.settle(d.queue[0])
	}
}

// settle ends a loan, unless that has been done.
func (d *debt) settle(l *loan) {
	if d.loans[l.chunk] == l {
		delete(d.loans, l.chunk)
		d.owed[l.why] -= item.ChunkSize
		d.lost += max(l.unread, 0)
	}
}
