package fuse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/mount/deadline"
	"kestrel.example/treecache/internal/sys/procfs"
	"kestrel.example/treecache/internal/sys/timed"
	"kestrel.example/treecache/internal/view"
)

// A room bounds the reads that are under way, by refusing those that are ahead of need. The kernel asks again for each page
// that is needed. At its own limit it would hold reads back, where they have no deadline, with all the ranks that need their pages.
type room struct {
	roomSize
	used atomic.Int64

	mu sync.Mutex // guards pages
	// pages holds each thread's latest reads of one page that have found the room full, in order.
	pages map[procfs.Thread][]pageRead
}

// A roomSize is the RAM that all reads may take, and the least that one counts for, so that their number stays below the kernel's limit.
type roomSize struct{ bytes, leastShare int64 }

var nodesRoom = sync.OnceValue(func() roomSize {
	usersLimit := int64(maxBackground)
	text, _ := os.ReadFile("/sys/module/fuse/parameters/max_user_bgreq") // a container may hide it
	_, _ = fmt.Sscan(string(text), &usersLimit)
	ram, _ := job.RAM(os.DirFS("/"))
	return roomFor(ram, min(usersLimit, maxBackground))
})

func roomFor(ram, kernelsLimit int64) roomSize {
	bytes := ram / 8
	return roomSize{bytes, bytes / max(kernelsLimit*3/4, 1)}
}

// besideReply is the most that a waiting read takes for its goroutines, and for a snapshot's frame as it is stored and decoded.
const besideReply = 300 << 10

// A pageRead closes left soon after it has been dropped.
type pageRead struct {
	id   uint64
	drop func()
	left chan struct{}
}

var errNoRoom = errors.New("too many reads are under way")

// share returns what a read of some length counts for.
func (r roomSize) share(length int) int64 {
	return max(int64(replySize(length))+besideReply, r.leastShare)
}

// fewestReads returns how many of the kernel's own reads are sure to fit.
func (r roomSize) fewestReads() int64 { return r.bytes / r.share(view.KernelRead) }

// enter returns the context of the read with an ID, or nil if it is refused. Either way it must leave.
// A read whose context ends with errNoRoom has proved to be ahead of need.
func (r *room) enter(w *deadline.Wait, id uint64) (ctx context.Context, leave func()) {
	share := r.share(int(w.End - w.Off))
	release := func() { r.used.Add(-share) }
	switch full := r.used.Add(share) > r.bytes; {
	case !full || w.Direct:
	case w.IsReadAhead():
		return nil, release
	case w.Caller != 0:
		dropped, drop := context.WithCancel(context.Background())
		read := pageRead{id, drop, make(chan struct{})}
		if earlier, ok := r.notePage(w.Caller, read); ok {
			if earlier.drop(); earlier.id != id {
				timed.Wait(earlier.left, procfs.Patience)
			}
		}
		ctx, cancel := context.WithCancelCause(w)
		stop := context.AfterFunc(dropped, func() { cancel(errNoRoom) })
		return ctx, func() { r.forgetPage(w.Caller, id); stop(); cancel(nil); release(); close(read.left) }
	}
	return w, release
}

// notePage returns the read of a thread's that two others have now followed. Nothing in a read of one page says whether it is
// needed. But a thread that needs one waits for it, and the kernel can have held back only one that it had made before.
func (r *room) notePage(c procfs.Thread, latest pageRead) (ahead pageRead, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	reads := slices.SortedFunc(slices.Values(append(r.pages[c], latest)), func(a, b pageRead) int { return cmp.Compare(a.id, b.id) })
	if ok = len(reads) > 2; ok {
		ahead, reads = reads[0], reads[1:]
	}
	if r.pages == nil {
		r.pages = map[procfs.Thread][]pageRead{}
	}
	r.pages[c] = reads
	return ahead, ok
}

func (r *room) forgetPage(c procfs.Thread, id uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.pages[c] = slices.DeleteFunc(r.pages[c], func(p pageRead) bool { return p.id == id }); len(r.pages[c]) == 0 {
		delete(r.pages, c)
	}
}
