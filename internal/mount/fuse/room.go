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
	// used counts bytes, and reads their owners.
	used, reads atomic.Int64

	mu sync.Mutex // guards the rest
	// streams counts each thread's longer reads that have been let in though they found no room.
	streams map[procfs.Thread]int
	// pages holds each thread's latest reads of one page, in order.
	pages map[procfs.Thread][]*visit
}

// A roomSize is the RAM that all reads may take, and how many they may be, which is below the kernel's limit.
type roomSize struct{ bytes, mostReads int64 }

// perStream is more than the kernel reads ahead at once for a thread that reads in order. A page at a time, it would fall so far behind that a full job lost its chunks.
const perStream = 4

var nodesRoom = sync.OnceValue(func() roomSize {
	usersLimit := int64(maxBackground)
	text, _ := os.ReadFile("/sys/module/fuse/parameters/max_user_bgreq") // a container may hide it
	_, _ = fmt.Sscan(string(text), &usersLimit)
	ram, _ := job.RAM(os.DirFS("/"))
	return roomFor(ram, min(usersLimit, maxBackground))
})

func roomFor(ram, kernelsLimit int64) roomSize {
	return roomSize{ram / 8, kernelsLimit * 3 / 4}
}

// besideReply is the most that a waiting read takes for its goroutines, and for a snapshot's frame as it is stored and decoded.
const besideReply = 300 << 10

// share returns what a read of some length counts for.
func share(length int) int64 { return int64(replySize(length)) + besideReply }

// fewestReads returns how many of the kernel's own reads are sure to fit.
func (r roomSize) fewestReads() int64 { return min(r.bytes/share(view.KernelRead), r.mostReads) }

// A visit is a read's stay in the room.
type visit struct {
	// ctx is nil if the read is refused.
	ctx   context.Context
	id    uint64
	share int64
	// stream is set for a read that is counted in streams.
	stream procfs.Thread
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
	v := &visit{ctx: w, id: id, share: share(int(w.End - w.Off))}
	tooMany := r.reads.Add(1) > r.mostReads
	full := r.used.Add(v.share) > r.bytes || tooMany
	switch {
	case !w.IsReadAhead() || !full:
	case !tooMany && r.admitStream(w.Caller):
		v.stream = w.Caller
	default:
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

func (r *room) admitStream(c procfs.Thread) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if c == 0 || r.streams[c] >= perStream {
		return false
	}
	if r.streams == nil {
		r.streams = map[procfs.Thread]int{}
	}
	r.streams[c]++
	return true
}

func (r *room) leave(v *visit) {
	r.used.Add(-v.share)
	r.reads.Add(-1)
	if v.stream != 0 {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.streams[v.stream]--; r.streams[v.stream] == 0 {
			delete(r.streams, v.stream)
		}
	}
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
