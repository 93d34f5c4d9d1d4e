package fuse

import (
	"encoding/binary"
	"errors"
	"sync"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/sys/timed"
)

// The kernel hands a request out once, and its caller cannot even be killed until it has the answer. So a request
// is in the connection's state from the moment that it is read: in an inbox, and then in a cell unless its reader
// answers it on the spot. A new mount process answers all that it finds there. The kernel ignores a second answer.

const (
	// longestKept is as much of a request as any answer depends on.
	longestKept = 512 - cellBody
	// A request gets a strike for each new mount process that dies while answering it, or finds it out of time.
	// With mostStrikes it is failed untried.
	mostStrikes = 3
	// beingCopied is added to the strikes while a kill could make the kernel fail the request. See reply.
	beingCopied uint32 = 1 << 31
	// lastChance is how long a request that is out of time may still wait, since its item may be at hand. It gets only one.
	lastChance = time.Second
)

var (
	errFatalRequest = errors.New("the mount process died each time that it was asked for this")
	errCutReply     = errors.New("the mount process died while it sent this with no pipe, for lack of open files or under fs.pipe-user-pages-soft")
)

// pending holds the requests that have left the inbox, and have no answer yet.
type pending struct {
	mu    sync.Mutex // guards cells
	cells slab
}

// calls holds when each call began that had waited long before its pending request came. The history that shows it ends with the mount process.
type calls struct{ pending }

// note records the start of the call of request id, until forget is called.
func (cs *calls) note(id uint64, began time.Time) (forget func()) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c := cs.cells.put(binary.NativeEndian.AppendUint64(nil, id), 0, uint64(timed.InstantOf(began)))
	return func() { cs.drop(c) }
}

// backdate moves what earlier mount processes have noted to their requests.
func (cs *calls) backdate(requests []cell) {
	notes, began := cs.cells.inherit(), map[uint64]uint64{}
	for _, c := range notes {
		began[binary.NativeEndian.Uint64(c.body())] = c.header().large.Load()
	}
	for _, c := range requests {
		if at, ok := began[request(c.body()).header().Unique]; ok {
			c.header().large.Store(at)
		}
	}
	for _, c := range notes {
		cs.cells.free(c)
	}
}

// keep moves the request in a reader's inbox to a cell.
func (s *server) keep(rd *reader, r request, arrived time.Time) cell {
	s.pending.mu.Lock()
	defer s.pending.mu.Unlock()
	c := s.pending.cells.put(r[:min(len(r), longestKept)], 0, uint64(timed.InstantOf(arrived)))
	rd.emptyInbox()
	return c
}

func (p *pending) drop(c cell) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.cells.free(c)
}

func (c cell) arrived() time.Time { return timed.Instant(c.header().large.Load()).Time() }

// settle answers the request in c.
func (s *server) settle(c cell) {
	s.answer(c.body(), c.arrived(), &c.header().small)
	s.pending.drop(c)
}

// inheritRequests returns what earlier mount processes have left unanswered, and all that the kernel has queued, which may
// have waited for as long as nobody has read. It must be called before any of them is answered.
func (s *server) inheritRequests(unread time.Time) (owed []cell) {
	cells := s.pending.cells.inherit()
	take := func(rd *reader) {
		// To miss that the kernel has forgotten an inode only wastes its room, where to count that twice would lose it.
		if r := request(rd.inbox); r.header().Length > 0 && !r.isForget() && r.header().Opcode != opInterrupt {
			cells = append(cells, s.keep(rd, r[:r.header().Length], unread))
		}
		rd.emptyInbox()
	}
	for i := range s.readers {
		take(&s.readers[i])
	}
	_ = unix.SetNonblock(s.fd, true) // never fails
	for first := &s.readers[0]; ; take(first) {
		if _, err := unix.Read(s.fd, first.inbox); err != nil {
			break
		}
	}
	_ = unix.SetNonblock(s.fd, false)
	s.fs.calls.backdate(cells)

	s.fs.guard.Since, s.fs.inherited = time.Now(), map[uint64]time.Time{}
	earliest := time.Now().Add(lastChance - s.fs.Patience)
	for _, c := range cells {
		h := request(c.body()).header()
		if _, twice := s.fs.inherited[h.Unique]; twice || h.NodeId != 0 && s.fs.inodes.get(h.NodeId) == nil {
			s.pending.drop(c) // the kernel holds the inode of any request that it still waits for
			continue
		}
		s.fs.inherited[h.Unique], owed = c.arrived(), append(owed, c)
		if c.arrived().Before(earliest) && c.header().small.Add(1) == 1 {
			s.fs.inherited[h.Unique] = earliest
		}
	}
	return owed
}

// retry answers an inherited request, and returns once that is done or has to wait. Nothing else
// is being answered meanwhile, so if the mount process dies, this request is the likely cause.
func (s *server) retry(c cell) {
	r, strikes := request(c.body()), &c.header().small
	if strikes.Load() >= mostStrikes {
		s.delegate(func() {
			w, _ := s.fs.begin(r.header())
			if r.header().Opcode == opLookup {
				w.Name = string(r.name())
			} else if r.header().Opcode == opRead {
				setRange(&w.Question, (*fuse.ReadIn)(unsafe.Pointer(&r[0])))
			}
			why := errFatalRequest
			if strikes.Load()&beingCopied != 0 { // its caller may have had EIO already
				why = errCutReply
			}
			s.refuse(r, unix.Errno(s.fs.fail(w, why)))
			s.pending.drop(c)
		})
		return
	}
	select {
	case <-s.waiting: // which was an earlier one's
	default:
	}
	strikes.Add(1)
	answered, cleared := make(chan struct{}), make(chan struct{})
	s.delegate(func() {
		s.answer(r, s.fs.inherited[r.header().Unique], strikes)
		close(answered)
		<-cleared
		s.pending.drop(c)
	})
	select {
	case <-answered:
	case <-s.waiting:
	}
	strikes.Add(^uint32(0))
	close(cleared)
}
