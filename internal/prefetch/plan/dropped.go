package plan

import (
	"context"
	"slices"

	"kestrel.example/treecache/internal/prefetch/agenda"
	"kestrel.example/treecache/internal/prefetch/trace"
)

// During a long hold the kernel may drop pages that a step has stored, and the node's cache their items. Such files count
// as loaded, so no guess would come back to them, and ranks would fetch them one at a time. See journal/after-the-hold.md.

// wasDropped reports whether a step had stored the live software that a rank now reads. A snapshot's files come in packs anyway.
func (f *file) wasDropped(off int64) bool {
	return f.dir.software && !f.dir.saved && slices.ContainsFunc(f.filled, func(r trace.Range) bool { return r.Offset <= off && off < r.Offset+r.Length })
}

// reloadBeside brings the small files that follow f back into the node's cache, if they were loaded and ranks have yet to use them.
func (p *Plan) reloadBeside(ctx context.Context, f *file) {
	defer agenda.Contain()
	d, names := f.dir, f.dir.names(ctx)
	place, _ := names.Index(f.name)
	p.mu.Lock()
	defer p.mu.Unlock()
	var step []name
	for i := 1; i < min(len(names), len(d.marks), stepNames); i++ {
		if next := (place + i) % len(names); d.marks[next]&(loaded|used|reloaded) == loaded {
			d.marks[next] |= reloaded
			step = append(step, name{d, names[next].Name})
		}
	}
	if len(step) == 0 {
		return
	}
	p.agenda.Add(p.agenda.Now(), func() {
		var loads []load
		files, _ := sortNodes(find(p.ahead, step))
		for _, f := range files {
			if f.isReadWhole() {
				loads = append(loads, load{file: f, ranges: whole(f), cold: true}) // the kernel knows its inode, so no blank would be used
			}
		}
		p.fill(p.ahead, loads)
	})
}
