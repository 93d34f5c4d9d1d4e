package cache

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"time"

	"kestrel.example/treecache/internal/cache/call"
	"kestrel.example/treecache/internal/cache/core"
	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/cache/replica"
	"kestrel.example/treecache/internal/cache/store"
	"kestrel.example/treecache/internal/cache/transport/link"
	"kestrel.example/treecache/internal/image/pack"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/buffer"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/ledger"
	"kestrel.example/treecache/internal/root"
	"kestrel.example/treecache/internal/root/remember"
	"kestrel.example/treecache/internal/status"
	"kestrel.example/treecache/internal/storage"
	"kestrel.example/treecache/internal/topology"
)

// host is the node as the core's way to all that must wait. Its methods run under the node's lock.
type host struct{ *node }

func (h host) Fetch(key item.Key, urgency item.Urgency) {
	ctx, interrupt := context.WithCancel(h.ctx)
	id := h.salt.ID(key)
	h.interrupts[id] = interrupt
	wake(h.fetchBegan, h.load.working)
	go func() {
		defer wake(h.load.working)
		defer interrupt()
		var fail *protocol.Fail
		err := h.root().Fetch(ctx, key, urgency)
		if late, ok := errors.AsType[*root.LateRead](err); ok {
			go h.handIn(*late)
		}
		switch {
		case err == nil, errors.Is(err, context.Canceled), errors.Is(err, ledger.ErrNotLeader):
		case errors.Is(err, root.ErrElsewhere):
			fail = &protocol.Fail{Scope: protocol.AskReplicas}
		case errors.Is(err, root.ErrUnwanted):
			fail = &protocol.Fail{Reason: err.Error(), Scope: protocol.Unwanted}
		case h.isUndecided(key): // so it is tried again
		default:
			fail = &protocol.Fail{Reason: err.Error()}
		}
		h.soon(func() {
			delete(h.interrupts, id)
			h.core.Router.Fetched(id, ctx.Err() != nil, fail)
		})
	}()
}

func (h host) HasFetched(id item.ID) bool { return h.ledger.Fetches(id) > 0 }

func (h host) Interrupt(id item.ID) {
	if interrupt := h.interrupts[id]; interrupt != nil {
		interrupt()
	}
}

func (h host) Serve(op link.Op, request []byte, reply call.Reply) {
	go func() {
		defer wake(h.load.working)
		outcome, body := call.Done, []byte(nil)
		switch op {
		case protocol.OpSurvey:
			body = jsonLine(h.status())
		case protocol.OpSummary:
			own := h.status()
			own.Root = own.Root && string(request) == strconv.Itoa(own.Node)
			summary := own.Summary()
			summary.Owner = status.Owner{Job: job.SchedulersJob(os.Environ()), UID: os.Getuid()}
			body = jsonLine(summary)
		case protocol.OpLatest:
			body = h.askMountProcess(op)
		case protocol.OpOrder:
			body = h.root().Order()
		case protocol.OpRemember:
			outcome = h.serveRemember(request)
		case protocol.OpCheckup:
			outcome = h.serveCheckup(string(request))
		case protocol.OpHedge:
			outcome, body = h.serveHedge(request)
		case protocol.OpHandIn:
			outcome = h.serveHandIn(request)
		case protocol.OpDelegate:
			var err error
			body, err = h.root().ServeDelegated(request)
			outcome = call.If(err == nil)
		case protocol.OpSpin:
			body = h.spin().Encode()
		}
		h.do(func() { reply(outcome, body) })
	}()
}

func (h host) Stranded(why protocol.Stranded) {
	h.complain.Do(func() { go slog.Error("reads of uncached files are waiting, and will fail", "why", why) })
}

// A rootRole is a root together with the storage that it reads, and the memory writer that this node would be.
type rootRole struct {
	*root.Root
	*remember.Reader
	writer *remember.Writer
}

func (n *node) newRoot() rootRole {
	var r rootRole
	r.Reader = remember.NewReader(storage.NewReader(storage.Config{
		Instant: n.spec.Instant, Pinned: n.spec.Pinned, Skew: n.spec.Skew, Deadline: n.spec.Deadline, Checked: n.spec.Snapshots,
		Removals: root.Removals{Ledger: n.ledger, Salt: n.salt}, OpsPerSecond: n.spec.StorageOps, ManyMachines: n.spec.ManyMachines(),
		Timed: func(point string, took time.Duration) { r.TimedStat(point, took, n.mesh.QueueDelay()) },
	}), n.spec)
	context.AfterFunc(n.ctx, func() { _ = r.Close() })
	cache := rootCache{n}
	r.Send = n.tellWriter
	r.Root = root.New(n.ctx, root.Config{
		Spec: n.spec, Cache: cache, Peers: cache, Ledger: n.ledger, Storage: r.Reader, Memory: r.Reader, Scheduler: root.Goroutines{},
		CacheSize: n.store.Capacity(), CacheItems: n.store.Rows(),
		ArenaSize: n.store.Memory(), MaxUnkept: replica.MaxUnkept(n.store.Memory(), len(n.spec.Nodes)),
	})
	r.writer = remember.NewWriter(n.ctx, n.spec, writerCache{r.Items(item.Idle), cache})
	return r
}

// Order is the root's.
func (r rootRole) Order() []byte { return r.Root.Order() }

// Status returns the counters of both.
func (r rootRole) Status() status.Storage {
	s := r.Root.Status()
	s.Calls, s.Bytes = r.Counts()
	s.Remembered = r.Served()
	return s
}

// rootCache is the node as its root's Cache and Peers.
type rootCache struct{ *node }

func (c rootCache) Await(ctx context.Context, key item.Key, urgency item.Urgency) error {
	err, ended := await(ctx, c.node, func(done func(error)) { c.core.Router.Await(key, protocol.NeedOf(urgency), done) })
	if fail, ok := errors.AsType[*protocol.Fail](err); ok && fail.Scope == protocol.Unwanted {
		return root.ErrUnwanted
	}
	if ended != nil {
		return ended
	}
	return err
}

func (c rootCache) Demanded() (keys []item.Key) {
	c.do(func() { keys = c.core.Router.Demanded() })
	return keys
}

func (c rootCache) Has(key item.Key) bool { return c.store.Load(c.ctx, c.salt.ID(key)) == nil }

func (c rootCache) Read(key item.Key) (_ item.Answer, ok bool) {
	stored, ok := c.stored(key)
	answer, err := pack.Plain(stored)
	return answer, ok && err == nil
}

func (c rootCache) ReadPart(around, part item.Key) (_ item.Answer, ok bool) {
	if !c.store.InMemory(c.salt.ID(around)) && !c.Has(around) {
		return item.Answer{}, false
	}
	return c.store.Part(around, part)
}

// stored is Read, but leaves a compressed item as it is.
func (c rootCache) stored(key item.Key) (_ item.Answer, ok bool) {
	buf := buffer.Get()
	defer buf.Release()
	if !c.store.InMemory(c.salt.ID(key)) && !c.Has(key) {
		return item.Answer{}, false
	}
	sealed, err := c.store.Append(buf[:0], c.salt.ID(key))
	answer, _ := c.salt.Open(c.salt.ID(key), slices.Clone(sealed)) // Append has checked it
	return answer, err == nil
}

func (c rootCache) Keep(ctx context.Context, key item.Key, b root.Budget) bool {
	id := c.salt.ID(key)
	isKept := func(done func(bool)) { c.core.IsKept(id, done) }
	kept, _ := await(ctx, c.node, isKept)
	if !kept && (c.Has(key) || c.Recover(ctx, key, b)) {
		kept, _ = await(ctx, c.node, func(done func(bool)) {
			c.core.Replica.Entrust(key, c.store.Size(id), core.TermsOf(b), func() { isKept(done) })
		})
	}
	return kept
}

func (c rootCache) Renew(key item.Key) {
	id := c.salt.ID(key)
	c.soon(func() { c.core.Renew(id) })
}

func (c rootCache) Crowded() (crowded bool) {
	c.do(func() { crowded = c.core.Replica.Crowded })
	return crowded
}

func (c rootCache) Readings(ctx context.Context) map[int]root.Reading {
	readings, _ := await(ctx, c.node, c.core.Readings)
	return readings
}

func (c rootCache) Weigh(rooms []byte) { c.do(func() { c.core.Weigh(rooms) }) }

func (c rootCache) SeesShards() (sees bool) {
	c.do(func() { sees = c.core.Router.SeesShards() })
	return sees
}

func (c rootCache) Reader(key item.Key, chunks uint32, isFit func(int) bool) (_ int, isOther bool) {
	reader := c.self
	c.do(func() { reader = c.core.Reader(key, chunks, c.spec.Readers, isFit) })
	return int(reader), reader != c.self
}

func (c rootCache) AskReader(node int, request []byte) ([]byte, error) {
	return c.callOnce(topology.Node(node), protocol.OpDelegate, request)
}

func (c rootCache) Recover(ctx context.Context, key item.Key, b root.Budget) bool {
	found, _ := await(ctx, c.node, func(done func(bool)) { c.core.Recover(key, core.TermsOf(b), done) })
	return found
}

func (c rootCache) Search(ctx context.Context, key item.Key, b root.Budget) (found bool, silent int, canKeep bool) {
	f, _ := await(ctx, c.node, func(done func(core.Finding)) { c.core.Search(key, core.TermsOf(b), done) })
	return f.Found, f.Silent, f.CanKeep
}

func (c rootCache) Add(key item.Key, answer item.Answer, b root.Budget, kept func()) error {
	id := c.salt.ID(key)
	header := c.salt.SealHeader(nil, id, answer)
	if b.Left <= 0 {
		c.scatter(id, slices.Concat(header, answer.Body))
	}
	release, err := c.hold(id, header, answer.Body)
	if err != nil {
		return err
	}
	if b.Delegated { // on a reader's disk, its share of the input would push out the software
		c.store.Pass(id)
	}
	c.soon(func() {
		if answer.Last {
			release = c.onceRead(id, release)
		}
		if kept == nil {
			c.core.Router.Arrived(id, c.self)
			release()
			return
		}
		c.core.Fetched(key, len(header)+len(answer.Body), core.TermsOf(b), func() { release(); kept() })
	})
	return nil
}

// hold caches an item and shields it, once that costs no other held item. Small items
// share segments, so one slow tree can leave a hold in every segment.
func (c rootCache) hold(id item.ID, header, body []byte) (release func(), err error) {
	for ; ; time.Sleep(time.Millisecond) {
		if release, err = c.store.PutHeld(id, header, body); !errors.Is(err, store.ErrClogged) || c.ctx.Err() != nil {
			return release, err
		}
	}
}

// scatter sends an item that must not be lost with this root straight to the
// ledger's members, whose links are open and among whom the next root looks, and
// to its usual replicas. One paused node on the way through the tree would leave
// the root with the only copy for a second.
func (c rootCache) scatter(id item.ID, sealed item.Sealed) {
	body := append(protocol.EncodeID(id), sealed...)
	replicas := c.topology.Replicas(id)
	nodes := append(c.otherMembers(), replicas[:min(2, len(replicas))]...)
	slices.Sort(nodes)
	for _, node := range slices.Compact(nodes) {
		if node != c.self {
			c.post(node, protocol.OpHave, body)
		}
	}
}

func (n *node) otherMembers() []topology.Node {
	view, _ := n.ledger.View()
	return slices.DeleteFunc(slices.Clone(view.Members), func(m topology.Node) bool { return m == n.self })
}
