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

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/mount/guard"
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
		reader := exec.Command("env", guard.PlainErrorsVariable+"=1", "python3", "-c", script, dir+"/"+name, page, pages)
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
