package plan

import (
	"context"
	"sync"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/buffer"
	"kestrel.example/treecache/internal/prefetch/agenda"
	"kestrel.example/treecache/internal/prefetch/trace"
	"kestrel.example/treecache/internal/sys/timed"
	"kestrel.example/treecache/internal/view"
)

// A load is ranges of a file, to be brought to the node.
type load struct {
	file   *file
	ranges []trace.Range
	// cold keeps them out of the page cache.
	cold bool
}

// whole is the ranges of all of f.
func whole(f *file) []trace.Range { return []trace.Range{{Length: f.Entry().Size}} }

// A pipe carries the batches of all steps of one urgency, those first that ranks will need first.
type pipe struct {
	// fetching bounds the batches that are asked for and not yet stored, and storing those that have a core.
	fetching, storing *agenda.Agenda
}

func newPipe(bytes int64, cores int) pipe {
	return pipe{agenda.New(max(int(bytes/item.ChunkSize), 2)), agenda.New(cores)}
}

// A piece is a range that lies within one chunk of a file.
type piece struct {
	file  *file
	blank view.Blank
	trace.Range
}

// A filling is a file on its way into the page cache.
type filling struct {
	*file
	// done is closed once it is there. Until worthWaiting, that should be sooner than a rank could read it.
	done         <-chan struct{}
	worthWaiting time.Time
}

// await reports whether f is done, if need be after a short wait.
func (f filling) await(ctx context.Context) bool { return awaitUntil(ctx, f.done, f.worthWaiting) }

// awaitUntil reports whether done is closed by some time.
func awaitUntil(ctx context.Context, done <-chan struct{}, limit time.Time) bool {
	if timed.IsClosed(done) {
		return true
	}
	if wait := time.Until(limit); wait > 0 {
		select {
		case <-done:
			return true
		case <-ctx.Done():
		case <-time.After(wait):
		}
	}
	return false
}

// fill fetches loads, and stores them in the page cache unless ranks get there first.
func (p *Plan) fill(ctx context.Context, loads []load) {
	p.fillAt(ctx, p.pipes[item.UrgencyOf(ctx)].fetching.Next(), loads)
}

// fillAt is fill for loads whose place among others is known.
func (p *Plan) fillAt(ctx context.Context, at agenda.Place, loads []load) {
	const usualFill = 250 * time.Millisecond
	done, limit := make(chan struct{}), time.Time{}
	defer close(done)
	if item.UrgencyOf(ctx) == item.Ahead {
		limit = time.Now().Add(usualFill)
	}
	var files []view.File
	for _, l := range loads {
		if l.cold {
			files = append(files, view.File{}) // an empty file's blank is never wanted
			continue
		}
		f := &file{Node: l.file.Node, dir: l.file.dir, name: l.file.name, filled: l.ranges}
		f.dir.filled.Store(f.name, filling{f, done, limit})
		files = append(files, view.File{Path: f.path(), Entry: f.Entry()})
	}
	p.kernel.Fill(files, func(blanks []view.Blank) { p.pump(ctx, at, loads, blanks) })
}

// pump sends loads through a pipe into their blanks, a chunk's worth at a time.
func (p *Plan) pump(ctx context.Context, at agenda.Place, loads []load, blanks []view.Blank) {
	var batches sync.WaitGroup
	defer batches.Wait()
	var batch []piece
	var bytes int64
	sent := 0
	send := func() {
		if pieces, at := batch, at.Then(sent); bytes > 0 {
			p.pipes[item.UrgencyOf(ctx)].fetching.Go(&batches, at, func() { p.fetch(ctx, at, pieces) })
		}
		sent++
		batch, bytes = nil, 0
	}
	for i, l := range loads {
		for _, r := range l.ranges {
			for off, end := r.Offset&^(view.PageSize-1), min(view.RoundToPage(r.Offset+r.Length), l.file.Entry().Size); off < end; {
				length := min(item.ChunkSize-off%item.ChunkSize, end-off)
				if bytes+length > item.ChunkSize {
					send()
				}
				batch, bytes = append(batch, piece{l.file, blanks[i], trace.Range{Offset: off, Length: length}}), bytes+length
				off += length
			}
		}
	}
	send()
}

// fetch waits for pieces, and only then takes a core to decode them.
func (p *Plan) fetch(ctx context.Context, at agenda.Place, pieces []piece) {
	if item.UrgencyOf(ctx) == item.Ahead {
		for _, c := range pieces[1:] {
			c.file.Prefetch(c.Offset, c.Length)
		}
	}
	for i, c := range pieces {
		if c.file.Await(ctx, c.Offset, c.Length) != nil {
			pieces[i].blank = nil // ranks will hear of any failure that lasts
		}
	}
	var stored sync.WaitGroup
	p.pipes[item.UrgencyOf(ctx)].storing.Go(&stored, at, func() { p.store(ctx, pieces) })
	stored.Wait()
}

func (p *Plan) store(ctx context.Context, pieces []piece) {
	buf := buffer.Get()
	defer buf.Release()
	for _, c := range pieces {
		if c.blank != nil && c.blank.Wanted() && c.file.ReadAt(ctx, buf[:c.Length], c.Offset) == nil {
			c.blank.Store(buf[:c.Length], c.Offset)
		}
	}
}
