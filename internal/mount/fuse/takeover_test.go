package fuse

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/mount/ask"
	"kestrel.example/treecache/internal/mount/deadline"
	"kestrel.example/treecache/internal/view"
)

func newStateFile(t testing.TB) *os.File {
	fd, err := NewState()
	require.NoError(t, err)
	return os.NewFile(uintptr(fd), "state")
}

// nextMountProcess returns the file system of a mount process that takes a state over.
func nextMountProcess(t testing.TB, file *os.File, root view.Node) *fileSystem {
	fd, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	require.NoError(t, err)
	st, err := openState(fd)
	require.NoError(t, err)
	return newFileSystem(st, root, Options{Dir: "/prefix", Patience: patience, Counters: &Counters{}, IsWarmer: isHelper}, func() {})
}

// mixedTree has in each directory a file with an ACL, a long symlink, and a hard link to one file.
func mixedTree(depth int, ino *uint64) *stub {
	*ino += 3
	dir := &stub{entry: item.Entry{Mode: syscall.S_IFDIR, Ino: *ino}, children: map[string]*stub{
		"file": {entry: item.Entry{Mode: syscall.S_IFREG | 0o640, UID: user + 1, Granted: 4, Ino: *ino + 1}},
		"link": {entry: item.Entry{Mode: syscall.S_IFLNK, Ino: *ino + 2, Shared: true, Target: strings.Repeat("/t", int(*ino))}},
		"hard": {entry: item.Entry{Mode: syscall.S_IFREG, Ino: 1, Nlink: 99, Ctime: item.Timestamp{Nsec: 1}}},
	}}
	for i := range min(depth, 1) * 3 {
		dir.children[fmt.Sprint(i)] = mixedTree(depth-1, ino)
	}
	return dir
}

func TestEveryMountProcessKnowsAllThatTheKernelHoldsAndNoMore(t *testing.T) {
	type held struct {
		*stub
		lookups uint64
	}
	for seed := range uint64(10) {
		rng, file, root := rand.New(rand.NewPCG(seed, 1)), newStateFile(t), mixedTree(3, new(uint64))
		fs, kernel := nextMountProcess(t, file, root), map[uint64]*held{fuse.FUSE_ROOT_ID: {stub: root}}
		for range 1000 {
			id := slices.Sorted(maps.Keys(kernel))[rng.IntN(len(kernel))]
			n, in := kernel[id], fuse.InHeader{NodeId: id}
			switch roll := rng.IntN(30); {
			case roll == 0:
				fs = nextMountProcess(t, file, root)
			case roll < 5 && id != fuse.FUSE_ROOT_ID:
				fs.Forget(id, n.lookups)
				delete(kernel, id)
			case n.entry.IsDir():
				name := slices.Sorted(maps.Keys(n.children))[rng.IntN(len(n.children))]
				var out fuse.EntryOut
				require.Equal(t, fuse.OK, fs.Lookup(nil, &in, name, &out))
				for other, h := range kernel {
					if h.entry == n.children[name].entry && !h.entry.IsDir() || other == out.NodeId {
						require.Equal(t, other, out.NodeId, "locks and pages belong to the ID")
						require.Equal(t, h.entry, n.children[name].entry)
					}
				}
				if kernel[out.NodeId] == nil {
					kernel[out.NodeId] = &held{stub: n.children[name]}
				}
				kernel[out.NodeId].lookups++
			case n.entry.IsSymlink():
				target, _ := fs.Readlink(nil, &in)
				require.Equal(t, "/prefix"+n.entry.Target, string(target))
			default:
				var out fuse.AttrOut
				require.Equal(t, fuse.OK, fs.GetAttr(nil, &fuse.GetAttrIn{InHeader: in}, &out))
				require.Equal(t, fs.attr(n.entry), out.Attr)
				require.Equal(t, aclOf(n.entry), fs.inodes.aclOf(id))
			}
		}
		for id, n := range kernel {
			fs.Forget(id, n.lookups)
		}
		for _, kind := range []cellKind{inodeCells, linkCells} {
			left := slab{state: nextMountProcess(t, file, root).inodes.cells.state, kind: kind}
			require.Empty(t, left.inherit())
		}
	}
}

func TestANewMountProcessUsesOnlyTheBlanksThatWereFilled(t *testing.T) {
	entry := item.Entry{Mode: syscall.S_IFREG, Size: 100}
	file, root := newStateFile(t), &stub{children: map[string]*stub{"filled": {entry: entry}, "begun": {entry: entry}}}
	fs := nextMountProcess(t, file, root)
	blank := func(path string) uint64 {
		return fs.inodes.holdBlank(0, fs.inodes.identify(view.File{Path: path, Entry: entry}), entry)
	}
	filled, begun := blank("/filled"), blank("/begun")
	fs.inodes.publish(filled)
	for range 2 {
		fs = nextMountProcess(t, file, root)
		out, _ := lookup(fs, "filled")
		require.Equal(t, filled, out.NodeId)
		out, _ = lookup(fs, "begun")
		require.NotEqual(t, begun, out.NodeId)
	}
}

func TestAStateThatCouldNotGrowIsNotTakenOver(t *testing.T) {
	fd, err := unix.MemfdCreate("full", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	require.NoError(t, err)
	file := os.NewFile(uintptr(fd), "state")
	require.NoError(t, file.Truncate(firstChunk))
	_, err = unix.FcntlInt(file.Fd(), unix.F_ADD_SEALS, unix.F_SEAL_GROW)
	require.NoError(t, err)
	_, code := lookup(nextMountProcess(t, file, mixedTree(0, new(uint64))), "file")
	require.Equal(t, fuse.OK, code)
	fd, err = unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	require.NoError(t, err)
	_, err = openState(fd)
	require.ErrorIs(t, err, errStateLost)
}

func TestAStateCannotShrink(t *testing.T) {
	require.ErrorIs(t, newStateFile(t).Truncate(0), unix.EPERM)
}

// serveUntilCrash is a mount process that crashes when it is asked for "fatal". It has "far" once its input ends.
func serveUntilCrash(t *testing.T) {
	arrived := make(chan bool)
	go func() {
		_, _ = os.Stdin.Read(make([]byte, 1))
		arrived <- true
	}()
	root := &farStub{kernel: &kernel{waiting: make(chan bool, 1), arrive: arrived}}
	st, err := openState(4)
	require.NoError(t, err)
	s := newServer(3, st, crashing{root}, Options{Patience: time.Hour, Counters: &Counters{}, IsWarmer: isHelper})
	s.owed = s.inheritRequests(time.Now())
	s.start()
	<-s.gone
}

type crashing struct{ view.Node }

func (c crashing) Lookup(ctx context.Context, name string) (view.Node, error) {
	if name == "fatal" {
		os.Exit(2)
	}
	return c.Node.Lookup(ctx, name)
}

func TestARequestThatCrashesEveryMountProcessFailsAlone(t *testing.T) {
	const asMountProcess = "TEST_AS_FRONT"
	if os.Getenv(asMountProcess) != "" {
		serveUntilCrash(t)
	}
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	k, files := &kernel{T: t, fd: pair[1]}, []*os.File{os.NewFile(uintptr(pair[0]), "fuse"), newStateFile(t)}
	input, storage, err := os.Pipe()
	require.NoError(t, err)
	mountProcess := func() *exec.Cmd {
		c := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		c.Env, c.Stdin, c.ExtraFiles = []string{asMountProcess + "=1"}, input, files
		return c
	}
	k.ask(2, "far")
	k.ask(4, "fatal")
	k.ask(6, "near")
	for range mostStrikes {
		require.EqualError(t, mountProcess().Run(), "exit status 2")
	}
	last := mountProcess()
	require.NoError(t, last.Start())
	t.Cleanup(func() { _ = last.Wait() }) // it is killed
	require.NoError(t, storage.Close())
	statuses := map[uint64]int32{}
	for range 3 {
		var reply lookupReply
		_, err := unix.Read(k.fd, reply.bytes())
		require.NoError(t, err)
		statuses[reply.Unique] = reply.Status
	}
	require.Equal(t, map[uint64]int32{2: 0, 4: -int32(unix.EIO), 6: 0}, statuses)
}

// takeOverFrom returns the alarm and the server of a mount process that has taken up all that k has asked.
func takeOverFrom(k *kernel, fd int, file *os.File) (*os.File, *server) {
	timer, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	require.NoError(k, err)
	alarm := os.NewFile(uintptr(timer), "alarm")
	st := nextMountProcess(k, file, &stub{}).inodes.cells.state
	s := newServer(fd, st, &farStub{kernel: k}, Options{
		Patience: 25 * time.Hour, Counters: &Counters{}, IsWarmer: isHelper, Supervision: Supervision{Alarm: deadline.NewAlarm(alarm)},
	})
	for _, c := range s.inheritRequests(time.Now()) {
		s.retry(c)
	}
	s.fs.Alarm.TakeOver()
	return alarm, s
}

func TestANewMountProcessAtOnceKeepsTheDeadlineOfACallThatHadWaitedForEarlierRequests(t *testing.T) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	k, file := &kernel{T: t, fd: pair[1], waiting: make(chan bool, 3), arrive: make(chan bool)}, newStateFile(t)
	defer close(k.arrive)
	hoursLeft := func(alarm *os.File) float64 {
		var setting unix.ItimerSpec
		require.NoError(t, unix.TimerfdGettime(int(alarm.Fd()), &setting))
		return time.Duration(setting.Value.Nano()).Hours()
	}
	alarm, first := takeOverFrom(k, pair[0], file)
	arrived := time.Now() // before the earlier request ends, so that no pause can leave a gap between the two
	earlier := ask.Question{Inode: first.fs.inodes.get(fuse.FUSE_ROOT_ID), Name: "far", Arrived: arrived.Add(-20 * time.Hour)}
	first.fs.deadlines.Begin(0, earlier, false).Finish(nil, item.Entry{})
	k.ask(2, "far")
	n, err := first.receive(&first.readers[0])
	require.NoError(t, err)
	go first.settle(first.keep(&first.readers[0], first.readers[0].inbox[:n], arrived))
	require.Eventually(t, func() bool { return hoursLeft(alarm) > 0 }, time.Minute, time.Millisecond)
	require.InDelta(t, 6, hoursLeft(alarm), 0.1)
	for range 2 {
		alarm, _ = takeOverFrom(k, pair[0], file)
		require.InDelta(t, 5, hoursLeft(alarm), 0.1)
	}
}

func BenchmarkTakingOverAMillionInodes(b *testing.B) {
	file, root := newStateFile(b), &stub{}
	table := nextMountProcess(b, file, root).inodes
	for i := range 1_000_000 {
		table.hold(table.get(fuse.FUSE_ROOT_ID), fmt.Sprintf("image-%d.jpg", i), &stub{entry: item.Entry{Ino: uint64(i)}})
	}
	for b.Loop() {
		nextMountProcess(b, file, root)
	}
}

func TestARequestThatIsOutOfTimeGetsOnlyOneLastChance(t *testing.T) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	defer CloseAll(pair[:])
	k, file, asked := &kernel{T: t, fd: pair[1]}, newStateFile(t), time.Now().Add(-time.Hour)
	k.ask(2, "far")
	for _, hasChance := range []bool{true, false} {
		st := nextMountProcess(k, file, &stub{}).inodes.cells.state
		s := newServer(pair[0], st, &stub{}, Options{Patience: time.Minute, Counters: &Counters{}, IsWarmer: isHelper})
		require.Len(t, s.inheritRequests(asked), 1)
		require.Equal(t, hasChance, s.fs.inherited[2].Sub(asked) > time.Minute)
	}
}
