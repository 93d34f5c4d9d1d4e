package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/cache/ordered"
	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/cache/transport/link"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/topology"
)

const deadline = 25 * time.Second

// A readPattern is how a rank reads.
type readPattern struct {
	// ahead is how many items its mount process asks for early, and work how long it spends on each.
	ahead int
	work  time.Duration
}

// A rank reads items in turn, through a mount process of its own.
type rank struct {
	*node
	readPattern
	asker     topology.Node
	keys      []item.Key
	at, asked int
	waiting   bool
	ended     bool
	since     time.Duration
	wants     ordered.Map[item.ID, *protocol.Want]
	// told has the times at which it has heard that there is no root.
	told []time.Duration
	// then, if set, is called when it has read all.
	then func()
	// more, if set, is asked for further items first.
	more func() []item.Key
	// turnedDown says that a guess has failed, which is no error.
	turnedDown bool
	// spent is a chunk or slice that has just failed for lack of fetches, as whySpent says. A thread's view has yet to be told.
	spent       item.Key
	whySpent    string
	underKernel bool
}

// files returns new items of one size.
func (w *world) files(dir string, count, size int) (keys []item.Key) {
	for i := range count {
		key := item.EntryOf(fmt.Sprintf("/%s/%d", dir, i))
		file := item.Entry{Mode: syscall.S_IFREG, Size: int64(size)}
		if size == item.ChunkSize {
			key, file.Size = item.ChunkOf("/"+dir, uint32(i)), int64(count+1)*item.ChunkSize // never so small as to be inline
		}
		w.create(key.Path, file)
		keys, w.sizes[salt.ID(key)] = append(keys, key), size
	}
	return keys
}

// epochs returns keys in a new order, so many times over.
func (w *world) epochs(keys []item.Key, count int) (all []item.Key) {
	keys = slices.Clone(keys)
	for range count {
		w.random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
		all = append(all, keys...)
	}
	return all
}

// read starts a rank. It is paused with its node, and waits while that is dead.
func (n *node) read(keys []item.Key, h readPattern) *rank {
	r := &rank{node: n, readPattern: h, keys: keys, asker: topology.None - 1 - topology.Node(len(n.ranks))}
	n.ranks = append(n.ranks, r)
	n.reading++
	n.after(0, r.next)
	return r
}

// readAll starts a rank on every node but some.
func (w *world) readAll(keys []item.Key, h readPattern, except ...*node) {
	for _, n := range w.all {
		if !slices.Contains(except, n) {
			n.read(keys, h)
		}
	}
}

// abandon ends the node's ranks where they are, as the loss of their machine does.
func (n *node) abandon() {
	for _, r := range n.ranks {
		if !r.ended {
			r.ended = true
			n.reading--
		}
	}
}

func (r *rank) next() {
	if r.ended {
		return
	}
	if r.at == len(r.keys) && r.more != nil {
		r.keys = append(r.keys, r.more()...)
	}
	if r.at == len(r.keys) {
		r.ended = true
		if r.reading--; r.then != nil {
			r.then()
		}
		return
	}
	for r.asked = max(r.asked, r.at+1); r.asked < min(r.at+1+r.ahead, len(r.keys)); r.asked++ {
		if key := r.keys[r.asked]; !r.cache.InMemory(salt.ID(key)) {
			r.want(key, protocol.Ahead)
		}
	}
	r.waiting, r.since = true, r.now
	if at := r.at; !r.try() && r.keys[at].Kind != item.KindStart { // the hold has no deadline
		r.after(deadline, func() {
			if r.at == at {
				r.end("it did not arrive in time")
			}
		})
	}
}

// latestReads returns the last few items that its ranks have asked for, as a mount process does.
func (n *node) latestReads() (ids []item.ID) {
	latest := slices.MaxFunc(append([]*rank{{}}, n.ranks...), func(a, b *rank) int { return cmp.Compare(a.since, b.since) })
	for _, r := range n.ranks {
		if (r == latest || r.at < len(r.keys)) && n.now-r.since < 6*time.Second {
			for _, key := range r.keys[max(r.at-8, 0):min(r.at+1, len(r.keys))] {
				ids = append(ids, salt.ID(key))
			}
		}
	}
	return ids
}

func (r *rank) try() bool {
	key := r.keys[r.at]
	if !r.cache.InMemory(salt.ID(key)) {
		r.want(key, protocol.Demand)
		return false
	}
	r.readBytes += int64(r.sizes[salt.ID(key)])
	r.end("")
	return true
}

func (r *rank) end(failure string) {
	if r.ended {
		return
	}
	switch r.keys[r.at] {
	case item.Open:
	case item.Start:
		r.released = max(r.released, r.now)
	default:
		r.slowest = max(r.slowest, r.now-r.since)
	}
	switch key := r.keys[r.at]; {
	case strings.Contains(failure, item.ErrCostlyGuess.Error()):
		r.turnedDown, r.keys = true, r.keys[:r.at+1]
	case r.underKernel && key.Kind != item.KindPiece && strings.Contains(failure, item.ErrSpent.Error()):
		r.spent, r.whySpent, r.keys = key, r.describe(failure), r.keys[:r.at+1]
	case failure != "":
		r.errors = append(r.errors, r.describe(failure))
	}
	r.at++
	r.waiting = false
	r.after(r.work, r.next)
}

func (r *rank) describe(failure string) string {
	return fmt.Sprintf("at %v, node %d, %v: %s", r.now, r.self, r.keys[r.at], failure)
}

func (r *rank) want(key item.Key, need protocol.Need) {
	w := protocol.Want{Key: key, Need: need}
	if earlier := r.wants.Get(salt.ID(key)); earlier != nil {
		w.Need, w.Repeat = earlier.Need|need, true
	}
	r.wants.Push(salt.ID(key), &w)
	r.later(0, func() { r.core.Want(r.asker, w) })
}

// askAgain is for a new cache process.
func (r *rank) askAgain() {
	for _, w := range r.wants.All() {
		r.core.Want(r.asker, protocol.Want{Key: w.Key, Need: w.Need})
	}
}

func (r *rank) hear(op link.Op, body []byte) {
	fail := &protocol.Fail{}
	var err error
	switch op {
	case protocol.OpStranded:
		r.told = append(r.told, r.now)
		return
	case protocol.OpFail:
		fail, err = protocol.ReadFail(body)
	default:
		fail.ID, err = protocol.ReadID(body)
	}
	require.NoError(r, err)
	r.wants.Delete(fail.ID)
	switch {
	case !r.waiting || salt.ID(r.keys[r.at]) != fail.ID:
	case op == protocol.OpFail && fail.Scope != protocol.Unwanted:
		r.end(fail.Reason)
	default:
		r.try()
	}
}
