package mount

import (
	"context"
	"strings"
	"testing"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/status"
	"kestrel.example/treecache/internal/view"
)

// A kernel is a packet socket whose other end is a server's. In the top directory
// "near" is at hand, "far" has to be waited for, and all else is missing.
type kernel struct {
	*testing.T
	fd              int
	server          *server
	waiting, arrive chan bool
}

type farStub struct {
	stub
	*kernel
}

func (s *farStub) Lookup(ctx context.Context, name string) (view.Node, error) {
	switch {
	case name == "near":
		return &stub{}, nil
	case name != "far":
		return nil, item.ErrMissing
	case ctx.Err() != nil:
		return nil, ctx.Err()
	}
	overdue := ctx.Done()
	s.waiting <- true
	select {
	case <-s.arrive:
		return &stub{}, nil
	case <-overdue:
		return nil, ctx.Err()
	}
}

func newKernel(t *testing.T) *kernel {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0) // stays open with the reader
	require.NoError(t, err)
	k := &kernel{T: t, fd: pair[1], waiting: make(chan bool), arrive: make(chan bool)}
	k.server = newServer(pair[0], &farStub{kernel: k}, "/", Options{Counters: &Counters{}, Guessing: isHelper})
	return k
}

func (k *kernel) ask(id uint64, name string) {
	header := fuse.InHeader{Opcode: opLookup, Unique: id, NodeId: fuse.FUSE_ROOT_ID}
	header.Length = uint32(int(unsafe.Sizeof(header)) + len(name) + 1)
	_, err := unix.Writev(k.fd, [][]byte{unsafe.Slice((*byte)(unsafe.Pointer(&header)), unsafe.Sizeof(header)), []byte(name + "\x00")})
	require.NoError(k, err)
}

// expect takes the next reply, which must be to the given request.
func (k *kernel) expect(id uint64, found bool) {
	var reply lookupReply
	_, err := unix.Read(k.fd, unsafe.Slice((*byte)(unsafe.Pointer(&reply)), unsafe.Sizeof(reply)))
	require.NoError(k, err)
	require.Equal(k, id, reply.Unique)
	require.Zero(k, reply.Status)
	require.Equal(k, found, reply.entry.NodeId != 0)
}

func TestARequestThatWaitsHoldsUpNoOther(t *testing.T) {
	k := newKernel(t)
	k.server.start(k.server.read)
	for id := uint64(2); id < 100; id += 4 {
		k.ask(id, "far")
		<-k.waiting
		k.ask(id+2, "near")
		k.expect(id+2, true)
		k.arrive <- true
		k.expect(id, true)
	}
}

func TestTheShadowAnswersWhatIsAtHandAndPassesOnTheRest(t *testing.T) {
	k := newKernel(t)
	k.ask(2, "far")
	k.ask(4, "near")
	k.ask(6, "nowhere")
	assert.Equal(t, 1, k.server.shadow.attend(newInbox(), time.Now().Add(time.Hour)))
	k.expect(4, true)
	k.expect(6, false)
	<-k.waiting
	k.arrive <- true
	k.expect(2, true)

	var front status.Front
	k.server.fs.Counters.Report(&front)
	assert.EqualValues(t, 3, front.Lookups)
}

func TestAShadowThatWasKeptWaitingTakesNoRequest(t *testing.T) {
	k := newKernel(t)
	k.ask(2, "nowhere")
	assert.Zero(t, k.server.shadow.attend(newInbox(), time.Now().Add(-attendFor)))
	assert.True(t, k.server.queued(0))
}

func TestOnlyOneThreadsMissesInARowAreABurst(t *testing.T) {
	const rank, other = 1, 2
	var s streak
	for range burst - 1 {
		assert.False(t, s.extend(rank, true))
		assert.False(t, s.extend(other, false))
	}
	assert.True(t, s.extend(rank, true))
	assert.False(t, s.extend(rank, false))
	for range burst {
		assert.False(t, s.extend(rank, true))
		assert.False(t, s.extend(other, true))
	}
}

func TestPollingNeedsCoresToSpare(t *testing.T) {
	assert.True(t, coresToSpare([]byte("90.10 50.00 1.00 3/812 4567\n"), 4))
	assert.False(t, coresToSpare([]byte("0.10 0.10 0.10 4/812 4567\n"), 4))
	assert.False(t, coresToSpare([]byte("0.10 0.10 0.10 1/812 4567\n"), 1))
	assert.False(t, coresToSpare(nil, 4))
}

func TestAThreadsCoreIsFoundWhateverItsName(t *testing.T) {
	stat := "7 (a) 1 (b) S" + strings.Repeat(" 0", 35) + " 12 0 0\n"
	core, ok := lastCore([]byte(stat))
	assert.True(t, ok)
	assert.Equal(t, 12, core)
	_, ok = lastCore(nil)
	assert.False(t, ok)
}
