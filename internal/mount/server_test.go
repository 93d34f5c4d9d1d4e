package mount

import (
	"context"
	"strings"
	"testing"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

func TestARequestThatWaitsHoldsUpNoOther(t *testing.T) {
	// A packet socket stands for the kernel. The server's end stays open with its reader.
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	waiting, arrive := make(chan bool), make(chan bool)
	serve(pair[0], &stub{children: map[string]*stub{"near": {}}, fail: func(ctx context.Context) error {
		overdue := ctx.Done()
		waiting <- true
		select {
		case <-arrive:
			return item.ErrMissing
		case <-overdue:
			return ctx.Err()
		}
	}}, "/", Options{Counters: &Counters{}, Guessing: isHelper})

	ask := func(id uint64, name string) {
		header := fuse.InHeader{Opcode: opLookup, Unique: id, NodeId: fuse.FUSE_ROOT_ID}
		header.Length = uint32(int(unsafe.Sizeof(header)) + len(name) + 1)
		_, err := unix.Writev(pair[1], [][]byte{unsafe.Slice((*byte)(unsafe.Pointer(&header)), unsafe.Sizeof(header)), []byte(name + "\x00")})
		require.NoError(t, err)
	}
	answered := func() uint64 {
		buf := make([]byte, headroom)
		_, err := unix.Read(pair[1], buf)
		require.NoError(t, err)
		reply := (*fuse.OutHeader)(unsafe.Pointer(&buf[0]))
		assert.Zero(t, reply.Status)
		return reply.Unique
	}
	for id := uint64(2); id < 100; id += 4 {
		ask(id, "far")
		<-waiting
		ask(id+2, "near")
		require.Equal(t, id+2, answered())
		arrive <- true
		require.Equal(t, id, answered())
	}
}

func TestAThreadsCoreIsFoundWhateverItsName(t *testing.T) {
	stat := "7 (a) 1 (b) S" + strings.Repeat(" 0", 35) + " 12 0 0\n"
	core, ok := lastCore([]byte(stat))
	assert.True(t, ok)
	assert.Equal(t, 12, core)
	_, ok = lastCore(nil)
	assert.False(t, ok)
}
