package fuse

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/prefetch/cores"
)

// A wideMount has a warmer that is at work on so many cores.
type wideMount struct {
	*kernel
	*server
	warming atomic.Int32
}

func newWideMount(t *testing.T) *wideMount {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0) // stays open with the readers
	require.NoError(t, err)
	m := &wideMount{kernel: &kernel{T: t, fd: pair[1], waiting: make(chan bool), arrive: make(chan bool)}}
	st := privateState()
	for i := range st.pinned {
		st.pinned[i] = func() bool { return true }
	}
	one, _ := cores.Divide(1)
	m.warming.Store(cores.MostLookers)
	m.server = newServer(pair[0], st, &farStub{kernel: m.kernel}, Options{
		Patience: time.Hour, Counters: &Counters{}, IsWarmer: isHelper,
		WarmersCores: func() []int { return slices.Repeat(one, int(m.warming.Load())) },
	})
	return m
}

// occupy has so many readers each take a request of the warmer's, and hang.
func (m *wideMount) occupy(readers int) {
	for i := range readers {
		m.askAs(helperThread, uint64(1000+2*i), "dull")
		<-m.kernel.waiting
	}
}

// release lets them go on.
func (m *wideMount) release(readers int) {
	for range readers {
		m.arrive <- true
		_, err := unix.Read(m.kernel.fd, new(lookupReply).bytes())
		require.NoError(m.T, err)
	}
}

func (m *wideMount) furtherReaders() (n int) {
	for i := range m.readers {
		if m.readers[i].joined.Load() {
			n++
		}
	}
	return n
}

func TestFurtherReadersComeAndGoWithTheWarmersCores(t *testing.T) {
	m := newWideMount(t)
	m.start()
	for range 3 {
		m.warming.Store(cores.MostLookers)
		m.occupy(cores.MostLookers)
		m.warming.Store(1)
		m.release(cores.MostLookers)
		require.Eventually(t, func() bool { return m.furtherReaders() == 0 }, time.Minute, time.Millisecond)
		m.ask(2, "near")
		m.expect(2, true)
	}
}

func TestNoReaderIsLostToRequestsThatWait(t *testing.T) {
	m := newWideMount(t)
	m.start()
	const waiters = 3 * cores.MostLookers
	for i := range waiters {
		m.askAs(helperThread, uint64(2+2*i), "far")
		<-m.kernel.waiting
	}
	m.occupy(cores.MostLookers)
	m.release(waiters + cores.MostLookers)
}

func TestOneReaderThatHangsStopsTheHeartbeatThoughOthersGoOn(t *testing.T) {
	m := newWideMount(t)
	m.start()
	m.occupy(1)
	beat := make(chan struct{})
	go func() {
		m.awaitProgress()
		close(beat)
	}()
	for id := uint64(2); id < 60; id += 2 {
		m.askAs(helperThread, id, "near")
		m.expect(id, true)
		select {
		case <-beat:
			t.Fatal("the mount process passes for healthy")
		case <-time.After(10 * time.Millisecond):
		}
	}
	m.release(1)
	<-beat
}

func TestANewMountProcessInheritsTheRequestOfEveryReader(t *testing.T) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	defer CloseAll(pair[:])
	k, file := &kernel{T: t, fd: pair[1]}, newStateFile(t)
	_, first := takeOverFrom(k, pair[0], file)
	for i := range first.readers {
		k.ask(uint64(2+2*i), "near")
		_, err := first.receive(&first.readers[i])
		require.NoError(t, err)
	}
	_, next := takeOverFrom(k, pair[0], file)
	assert.Len(t, next.fs.inherited, cores.MostLookers)
	for range next.fs.inherited {
		var reply lookupReply
		_, err := unix.Read(k.fd, reply.bytes())
		require.NoError(t, err)
		assert.NotZero(t, reply.entry.NodeId)
	}
}
