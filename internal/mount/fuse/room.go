package fuse

import (
	"cmp"
	"context"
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
	// pages holds each thread's latest reads of one page, in order.
	pages map[procfs.Thread][]*visit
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

// share returns what a read of some length counts for.
func (r roomSize) share(length int) int64 {
	return max(int64(replySize(length))+besideReply, r.leastShare)
}

// fewestReads returns how many of the kernel's own reads are sure to fit.
func (r roomSize) fewestReads() int64 { return r.bytes / r.share(view.KernelRead) }

// A visit is a read's stay in the room.
type visit struct {
	// ctx is nil if the read is refused.
	ctx   context.Context
	id    uint64
	share int64
	// thread is set for a read of one page, and ahead is cancelled once that has proved to be ahead of need.
	thread   procfs.Thread
	ahead    context.Context
	setAhead func()
	// left is there if that ends the read, and is closed when it has.
	left chan struct{}
}

func (v *visit) provedAhead() bool { return v.ahead != nil && v.ahead.Err() != nil }

// enter begins the visit of the read with an ID. It must leave even if it is refused.
func (r *room) enter(w *deadline.Wait, id uint64) *visit {
	v := &visit{ctx: w, id: id, share: r.share(int(w.End - w.Off))}
	full := r.used.Add(v.share) > r.bytes
	if w.IsReadAhead() && full {
		v.ctx = nil
	}
	if w.IsReadAhead() || w.Direct || w.Caller == 0 {
		return v
	}
	v.thread = w.Caller
	if v.ahead, v.setAhead = context.WithCancel(context.Background()); full {
		v.left = make(chan struct{})
	}
	if earlier := r.notePage(v); earlier != nil {
		if earlier.setAhead(); earlier.left != nil && earlier != v {
			timed.Wait(earlier.left, procfs.Patience) // or such reads would come faster than they go
		}
	}
	if full {
		ctx, cancel := context.WithCancel(w)
		context.AfterFunc(v.ahead, cancel)
		v.ctx = ctx
	}
	return v
}

func (r *room) leave(v *visit) {
	r.used.Add(-v.share)
	if v.thread == 0 {
		return
	}
	if v.setAhead(); v.left != nil {
		close(v.left)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.pages[v.thread] = slices.DeleteFunc(r.pages[v.thread], func(other *visit) bool { return other == v }); len(r.pages[v.thread]) == 0 {
		delete(r.pages, v.thread)
	}
}

// notePage returns any read of a thread's that two others have now followed. Nothing in a read of one page says whether it is
// needed. But a thread that needs one waits for it, and the kernel can have held back only one that it had made before.
func (r *room) notePage(latest *visit) (ahead *visit) {
	r.mu.Lock()
	defer r.mu.Unlock()
	reads := slices.SortedFunc(slices.Values(append(r.pages[latest.thread], latest)), func(a, b *visit) int { return cmp.Compare(a.id, b.id) })
	if len(reads) > 2 {
		ahead, reads = reads[0], reads[1:]
	}
	if r.pages == nil {
		r.pages = map[procfs.Thread][]*visit{}
	}
	r.pages[latest.thread] = reads
	return ahead
}
