package fuse

import (
	"context"
	"os/exec"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

// A twoPages is a file whose first page comes when it is let, and whose second never does.
type twoPages struct {
	stub
	asked chan int64
	let   chan struct{}
	// gaveUp is when the first request for the second page ended.
	gaveUp atomic.Pointer[time.Time]
}

func (f *twoPages) ReadAt(ctx context.Context, _ []byte, off int64) error {
	overdue := ctx.Done()
	f.asked <- off
	if off == 0 {
		<-f.let
		return nil
	}
	<-overdue
	now := time.Now()
	f.gaveUp.CompareAndSwap(nil, &now)
	return ctx.Err()
}

type oneFile struct {
	emptyDir
	file view.Node
}

func (d oneFile) Lookup(context.Context, string) (view.Node, error) { return d.file, nil }

func TestACallThatOnlyWaitsForOthersRequestsEndsInTime(t *testing.T) {
	for _, name := range []string{"file", "hard-link"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			waitForOthersRequests(t, name)
		})
	}
}

func waitForOthersRequests(t *testing.T, ridersName string) {
	const patience = 10 * time.Second
	dir := t.TempDir()
	entry := item.Entry{Mode: syscall.S_IFREG | 0o444, Ino: 7, Size: 2 * view.PageSize, Nlink: 2, Ctime: item.Timestamp{Nsec: 1}}
	file := &twoPages{stub: stub{entry: entry}, asked: make(chan int64, 100), let: make(chan struct{})}
	_, err := Serve(oneFile{file: file}, Options{Dir: dir, Patience: patience, Counters: new(Counters), IsWarmer: isHelper})
	require.NoError(t, err)
	defer func() { assert.NoError(t, Detach(dir)) }()
	// Python can take seconds to start on a busy machine, so all readers are ready before the first reads.
	var readers []*exec.Cmd
	prepare := func(name, page, pages string) (read func()) {
		const script = `import mmap, os, sys
fd = os.open(sys.argv[1], os.O_RDONLY)
os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_RANDOM)
print(flush=True); sys.stdin.read()
os.pread(fd, int(sys.argv[3]) * mmap.PAGESIZE, int(sys.argv[2]) * mmap.PAGESIZE)`
		reader := exec.Command("env", PlainErrorsVariable+"=1", "python3", "-c", script, dir+"/"+name, page, pages)
		in, err := reader.StdinPipe()
		require.NoError(t, err)
		out, err := reader.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, reader.Start())
		_, err = out.Read(make([]byte, 1))
		require.NoError(t, err)
		readers = append(readers, reader)
		return func() { require.NoError(t, in.Close()) }
	}
	first, both, second := prepare("file", "0", "1"), prepare(ridersName, "0", "2"), prepare("file", "1", "1")

	began := time.Now()
	first()
	<-file.asked
	both()
	time.Sleep(patience / 2)
	second()
	require.Equal(t, view.PageSize, <-file.asked)
	own := time.Now().Add(patience)
	close(file.let)
	for _, reader := range readers {
		_ = reader.Wait()
	}
	assert.Greater(t, file.gaveUp.Load().Sub(began), patience)
	assert.Less(t, file.gaveUp.Load().Sub(began), own.Sub(began)-patience/10, "the request must end with the older call")
}

func TestASlowLookForWaitersHoldsNoRequestPastItsOwnTime(t *testing.T) {
	withTimer(t, nil, func(t *testing.T, tm *timer) {
		looked := make(chan []waiter)
		tm.fs.waiters.find = func() []waiter { return <-looked }
		tm.read(0, 1<<17, 20*time.Second)
		assert.Equal(t, patience, tm.read(1<<17, 1<<17, forGood))
		looked <- nil
	})
}

func TestOnlyAReadOfTheSameFileThatReachesARequestsPagesWaitsForIt(t *testing.T) {
	q := question{inode: &inode{parent: &inode{name: "/d"}, name: "f", identity: identity{number: 7}}, off: 3 << 20, end: 4 << 20}
	for w, want := range map[waiter]uint64{
		{"/prefix/d/f", 0, 1 << 20, 4 << 20}: 1 << 20,
		{"/prefix/d/g", 7, 1 << 20, 4 << 20}: 1 << 20,
		{"/prefix/d/g", 8, 1 << 20, 4 << 20}: q.off,
		{"/d/g", 7, 1 << 20, 4 << 20}:        1 << 20,
		{"/d/g", 8, 1 << 20, 4 << 20}:        q.off,
		{"/d/f", 7, 1 << 20, 4 << 20}:        1 << 20,
		{"/prefix/d/f", 7, 1 << 20, 2 << 20}: q.off,
		{"/other/d/f", 7, 1 << 20, 4 << 20}:  q.off,
	} {
		ws := waiters{find: func() []waiter { return []waiter{w} }}
		assert.Equal(t, want, ws.earliest(q, "/prefix", []string{"/d"}, 0), w)
	}
}

func TestBothPathsOfALinkShareADeadline(t *testing.T) {
	top, now := &inode{name: "/"}, time.Now()
	for number, want := range map[int]time.Time{unix.SYS_LINKAT: now.Add(-20 * time.Second), unix.SYS_STATX: now} {
		h := history{patience: patience, callOf: func(caller) pathCall { return pathCall{number: number, path: "/d/from"} }}
		h.add(question{caller: 1, inode: &inode{parent: top, name: "d"}, name: "from", arrived: now.Add(-20 * time.Second)}, nil, item.Entry{})
		number = unix.SYS_LINKAT
		assert.Equal(t, want, h.callBegan(question{caller: 1, inode: &inode{parent: top, name: "e"}, name: "to", arrived: now}, 0))
	}
}

func TestALinkIsNotChargedWithTheWaitOfAnEarlierOne(t *testing.T) {
	dir, now, asked := &inode{name: "/"}, time.Now(), "/first"
	h := history{patience: patience, callOf: func(caller) pathCall { return pathCall{number: unix.SYS_LINKAT, path: asked} }}
	h.add(question{caller: 1, inode: dir, name: "first", arrived: now.Add(-20 * time.Second)}, nil, item.Entry{})
	asked = "/second"
	assert.Equal(t, now, h.callBegan(question{caller: 1, inode: dir, name: "second", arrived: now}, 0))
}
