package root

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"kestrel.example/treecache/internal/image/pack"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/buffer"
	"kestrel.example/treecache/internal/item/wire"
	"kestrel.example/treecache/internal/ledger"
	"kestrel.example/treecache/internal/storage"
)

// With --readers, a chunk's first fetch need not cross the root's link. It has its turn and its grant as any other, and then:
//
//  1. The root has a reader read it. That node keeps the bytes outside its cache.
//  2. The root validates the file, by a stat that all readers' chunks share.
//  3. The root admits the chunk. The reader caches it, and gives it to its replicas.
//
// If any step fails, the root makes the chunk's next fetch itself. See journal/readers.md.

// ErrElsewhere says that another node has read an item, and that its replicas have it.
var ErrElsewhere = errors.New("another node has read it")

// errGrantUnused says that storage has served nothing, so the root may read under the same grant.
var errGrantUnused = errors.New("it has read nothing")

// readerRest is how long a reader that has failed gets no chunk.
const readerRest = time.Minute

// delegations is what a node knows of reads that the root has delegated.
type delegations struct {
	// failed maps each reader that has failed this root to the time of that.
	failed sync.Map
	// unadmitted maps the name of each read that this node has made to its heldRead.
	unadmitted sync.Map
}

// A delegatedRead is one that a reader has made.
type delegatedRead struct {
	reader int
	// name is its chunk and its time, and so no other read's.
	name []byte
	// size is how much room it takes, and sums are its digests.
	size int
	sums []byte
}

type heldRead struct {
	answer item.Answer
	buf    *buffer.Buffer
}

// mayDelegate is asked before f has its grant.
func (r *Root) mayDelegate(f *fetch) bool {
	switch input := r.input.Load(); {
	case r.Spec.Readers < 2 || f.key.Kind != item.KindChunk:
		return false
	case !r.hasSpareFetch(f) || r.hasPieces(f.key) || !r.Storage.MaySplit(f.key.Path):
		return false
	case r.isWalked(f.key):
		return true
	case r.isLarge() && (input == nil || input.holds(f.key)) && !r.Peers.Crowded():
		return true // the hold has counted on the readers' rate. A new root has yet to find out what is input
	}
	// What all nodes read must cross each one's link anyway, and goes down the trees best from the root.
	return r.Peers.SeesShards()
}

// readElsewhere takes the first two steps. Its answer is a refusal, or else empty.
func (r *Root) readElsewhere(f *fetch) (item.Answer, error) {
	reader, isOther := r.Peers.Reader(f.key, f.base.Chunks(), func(node int) bool {
		at, failed := r.delegations.failed.Load(node)
		return !failed || r.Scheduler.Now().Sub(at.(time.Time)) > readerRest
	})
	if !isOther || r.Storage.Allow(r.ctx, 1) != nil {
		return item.Answer{}, errGrantUnused
	}
	read := &delegatedRead{reader: reader, name: f.key.Append(nil).Int(r.Scheduler.Now().UnixNano())}
	asked := r.spawn(func() error { return r.askToRead(read, f.base) })
	// A reader is late only if storage answers the root meanwhile.
	err := r.awaitFor(asked, r.Spec.Patience()/8)
	if errors.Is(err, context.DeadlineExceeded) {
		_ = r.Storage.Probe(r.ctx, f.key.Path, f.base)
		err = r.awaitFor(asked, r.Spec.Patience()/16)
	}
	if err == nil {
		f.read = read
		return r.Storage.Validate(storage.WithTurn(r.ctx, f.turn), f.key, f.base)
	}
	return item.Answer{}, r.rest(f, reader, err)
}

// rest has other readers take the share of one that has failed. It returns why, as an error on which Fetch tries again.
func (r *Root) rest(f *fetch, reader int, why error) error {
	f.readerIsLate = errors.Is(why, context.DeadlineExceeded)
	if _, before := r.delegations.failed.Swap(reader, r.Scheduler.Now()); !before {
		slog.Warn("a reader of storage has failed or is slow, and others take its share for a while", "node", reader, "why", why)
	}
	return errors.Join(why, ledger.ErrConflict)
}

// awaitFor returns e's outcome, or context.DeadlineExceeded.
func (r *Root) awaitFor(e *event, limit time.Duration) error {
	return r.within(r.ctx, limit, func() error { return r.await(r.ctx, e) })
}

func (r *Root) askToRead(read *delegatedRead, file item.Entry) error {
	body, err := r.Peers.AskReader(read.reader, wire.Writer(nil).Bytes(read.name).Bool(false).Bytes(file.Append(nil)))
	if err != nil {
		return err
	}
	reply := wire.NewReader(body)
	operations, failure, unused := int(reply.Uint()), reply.Text(), reply.Bool()
	read.size, read.sums = int(reply.Uint()), reply.Bytes()
	_ = r.Storage.Allow(r.ctx, operations-1) // those that found the file
	switch {
	case unused:
		return fmt.Errorf("%w: %s", errGrantUnused, failure)
	case failure != "":
		return errors.New(failure)
	}
	return reply.Close()
}

// admit takes the last step, and returns ErrElsewhere once the replicas have confirmed their copies.
func (r *Root) admit(f *fetch) error {
	read := f.read
	r.count(f, read.size)
	if len(read.sums) > 0 { // as in sameAsFirst, but only bytes could be compared with a piece's digests
		first, err := r.firstDigests(f, r.id(digestsOf(f.key)), read.sums)
		if err != nil || !bytes.Equal(first, read.sums) || r.hasPieces(f.key) || !r.Ledger.Leading() {
			return ledger.ErrConflict
		}
	}
	kept, budget := r.sent(read.size), r.budget(f.key)
	defer kept()
	f.turn.leave()
	request := wire.Writer(nil).Bytes(read.name).Bool(true).Int(int64(budget.Left)).Bool(budget.Early).Bool(budget.Walked).Int(budget.JobFetched)
	err := r.within(r.ctx, r.Spec.Patience()/3, func() error { // copies wait behind all that ranks ask of the reader
		_, err := r.Peers.AskReader(read.reader, request)
		return err
	})
	if err != nil {
		return r.rest(f, read.reader, err)
	}
	return ErrElsewhere
}

// ServeDelegated is a reader's side of Peers.AskReader.
func (r *Root) ServeDelegated(body []byte) (reply []byte, _ error) {
	request := wire.NewReader(body)
	name, admits := request.Text(), request.Bool()
	key := item.ReadKey(wire.NewReader([]byte(name)))
	if admits {
		budget := Budget{Spent: 1, Left: int(request.Int()), Early: request.Bool(), Walked: request.Bool(), JobFetched: request.Int(), Delegated: true}
		return nil, r.cacheAdmitted(name, key, budget)
	}
	file, err := item.Answer{Meta: request.Bytes()}.Entry()
	if err != nil {
		return nil, err
	}
	buf := buffer.Get()
	answer, operations, err := r.Storage.ReadUnvalidated(r.ctx, key, file, buf[:])
	out := wire.Writer(nil).Uint(uint64(operations))
	if err != nil {
		buf.Release()
		return out.Text(err.Error()).Bool(storage.ServedNothing(err)), nil
	}
	var sums []byte
	if grain := r.grain(file); grain > 0 {
		sums = digests(answer.Body, grain)
	}
	r.delegations.unadmitted.Store(name, heldRead{answer, buf})
	r.Scheduler.After(r.Spec.Patience(), func() {
		if read, ok := r.delegations.unadmitted.LoadAndDelete(name); ok {
			read.(heldRead).buf.Release()
		}
	})
	return out.Text("").Bool(false).Uint(uint64(roomOf(answer))).Bytes(sums), nil
}

// cacheAdmitted returns once the replicas have a read that this process holds.
func (r *Root) cacheAdmitted(name string, key item.Key, budget Budget) error {
	held, ok := r.delegations.unadmitted.LoadAndDelete(name)
	if !ok {
		return errors.New("this process holds no such read")
	}
	read, kept := held.(heldRead), new(event)
	defer read.buf.Release()
	if read.answer.Hole {
		read.answer, _ = pack.Compress(read.answer)
	}
	if err := r.Cache.Add(key, read.answer, budget, func() { kept.fire(nil) }); err != nil {
		return err
	}
	return r.await(r.ctx, kept)
}
