package fuse

import (
	"context"
	"errors"
	"testing"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

// A kernel is a packet socket whose other end is a server's. In the top directory
// "near" is at hand, "far" has to be waited for, "dull" takes long with no sign of it, and all else is missing.
type kernel struct {
	*testing.T
	fd              int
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
	case name == "dull":
		return &stub{}, s.ReadAt(ctx, nil, 0)
	case name != "far":
		return nil, item.ErrMissing
	}
	overdue := ctx.Done()
	s.waiting <- true
	select {
	case found := <-s.arrive:
		if !found {
			return nil, item.ErrMissing
		}
		return &stub{}, nil
	case <-overdue:
		return nil, ctx.Err()
	}
}

// ReadAt takes its time, and gives no sign of it.
func (s *farStub) ReadAt(context.Context, []byte, int64) error {
	s.waiting <- true
	<-s.arrive
	return nil
}

func newKernel(t *testing.T) *kernel {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0) // stays open with the reader
	require.NoError(t, err)
	k := &kernel{T: t, fd: pair[1], waiting: make(chan bool), arrive: make(chan bool)}
	s := newServer(pair[0], privateState(), &farStub{stub{entry: item.Entry{Size: 1}}, k}, Options{Patience: patience, Counters: &Counters{}, IsWarmer: isHelper})
	s.start()
	return k
}

func (k *kernel) ask(id uint64, name string) { k.askAs(0, id, name) }

func (k *kernel) askAs(thread uint32, id uint64, name string) {
	header := fuse.InHeader{Opcode: opLookup, Unique: id, NodeId: fuse.FUSE_ROOT_ID}
	header.Pid = thread
	header.Length = uint32(int(unsafe.Sizeof(header)) + len(name) + 1)
	_, err := unix.Writev(k.fd, [][]byte{unsafe.Slice((*byte)(unsafe.Pointer(&header)), unsafe.Sizeof(header)), []byte(name + "\x00")})
	require.NoError(k, err)
}

// expect takes the next reply, which must be to the given request.
func (k *kernel) expect(id uint64, found bool) {
	var reply lookupReply
	_, err := unix.Read(k.fd, reply.bytes())
	require.NoError(k, err)
	require.Equal(k, id, reply.Unique)
	require.Zero(k, reply.Status)
	require.Equal(k, found, reply.entry.NodeId != 0)
}

func TestARequestThatWaitsHoldsUpNoOther(t *testing.T) {
	k := newKernel(t)
	for id := uint64(2); id < 100; id += 4 {
		k.ask(id, "far")
		<-k.waiting
		k.ask(id+2, "near")
		k.expect(id+2, true)
		found := id%8 == 2
		k.arrive <- found
		k.expect(id, found)
	}
}

func TestReadingAheadHoldsUpNoLookup(t *testing.T) {
	k := newKernel(t)
	read := fuse.ReadIn{Size: 1}
	read.InHeader = fuse.InHeader{Length: uint32(unsafe.Sizeof(read)), Opcode: opRead, Unique: 2, NodeId: fuse.FUSE_ROOT_ID}
	read.Pid = helperThread
	_, err := unix.Write(k.fd, unsafe.Slice((*byte)(unsafe.Pointer(&read)), read.Length))
	require.NoError(t, err)
	<-k.waiting
	defer close(k.arrive)
	k.ask(4, "near")
	k.expect(4, true)
}

func TestARanksLookupDoesNotTakeTheReaderFromTheWarmer(t *testing.T) {
	k := newKernel(t)
	for id := uint64(2); id < 100; id += 2 {
		k.askAs(helperThread, id, "near")
		k.expect(id, true)
	}
	k.ask(100, "dull")
	<-k.waiting
	k.askAs(helperThread, 102, "near")
	k.expect(102, true)
	close(k.arrive)
	k.expect(100, true)
}

func TestTheNameThatGoFuseReservesIsMissingLikeAnyOther(t *testing.T) {
	k := newKernel(t)
	k.ask(2, ".go-fuse-epoll-hack")
	k.expect(2, false)
}

func TestAKernelIsJudgedByWhatItOffers(t *testing.T) {
	const rhel8 = fuse.CAP_NO_OPEN_SUPPORT | fuse.CAP_NO_OPENDIR_SUPPORT | fuse.CAP_PARALLEL_DIROPS
	for flags, want := range map[uint32]error{rhel8: nil, rhel8 &^ fuse.CAP_NO_OPENDIR_SUPPORT: ErrOldKernel} {
		pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
		require.NoError(t, err)
		const opInit, length = 26, 56 // the greeting has grown since
		hello := fuse.InitIn{InHeader: fuse.InHeader{Length: length, Opcode: opInit, Unique: 2}, Major: 7, Minor: 31, Flags: flags}
		_, err = unix.Write(pair[1], unsafe.Slice((*byte)(unsafe.Pointer(&hello)), length))
		require.NoError(t, err)
		require.Equal(t, want, newServer(pair[0], privateState(), &stub{}, Options{Counters: &Counters{}}).greet())
		if want == nil {
			var reply fuse.OutHeader
			_, err = unix.Read(pair[1], unsafe.Slice((*byte)(unsafe.Pointer(&reply)), unsafe.Sizeof(reply)))
			require.NoError(t, err)
			assert.Zero(t, reply.Status)
		}
		require.NoError(t, errors.Join(unix.Close(pair[0]), unix.Close(pair[1])))
	}
}
