package unpack

import (
	"context"
	"encoding/json"
	"maps"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/memory"
	"kestrel.example/treecache/internal/view"
)

// A history tells a command's next launch which saved directories its ranks used most of.
// It is kept in the user's memory, and is only a hint.
type history struct {
	file string
	// last is what the last launch left.
	last map[string]bool
	// meters holds a func() bool for each directory, which says the same of this launch so far.
	meters sync.Map
}

func (h *history) load(ctx context.Context, m job.Memory, live view.Node) {
	if m.Trace == "" {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second) // a stalled home must not hold up the start
	defer cancel()
	h.file = m.Trace + ".used"
	text, _ := memory.ReadFile(ctx, live, h.file)
	_ = json.Unmarshal(text, &h.last)
}

func (h *history) save() {
	now := map[string]bool{}
	for dir, meter := range h.meters.Range {
		now[dir.(string)] = meter.(func() bool)()
	}
	if len(now) > 0 && h.file != "" && !maps.Equal(now, h.last) {
		text, _ := json.Marshal(now)       // never fails
		_ = memory.WriteFile(h.file, text) // the root says so if the memory cannot be written
	}
}

// sample returns a meter for an unpacked tree, whose reads no process of ours sees. It has the
// kernel report the first opening of a few files, which are evenly spread over the content.
func (w *writer) sample(dir string) func() bool {
	const samples = 64
	events, _ := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK) // with no watches, the tree counts as used
	watches := map[int]bool{}
	for i := 0; i < len(w.steps); i += len(w.steps)/samples + 1 {
		for _, p := range w.steps[i].pieces[:min(1, len(w.steps[i].pieces))] {
			if watch, err := unix.InotifyAddWatch(events, dir+"/"+w.paths[p.record], unix.IN_OPEN|unix.IN_ONESHOT); err == nil {
				watches[watch] = true
			}
		}
	}
	return func() bool {
		queued, _ := unix.IoctlGetInt(events, unix.TIOCINQ)
		opened := queued / unix.SizeofInotifyEvent / 2 // each also reports the end of its watch
		return 2*opened >= len(watches)
	}
}
