package fuse

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"sync"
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

// fleeting has a file of zeros by every name. It leaves the pages of each reply unmapped, as if they were being moved.
type fleeting struct{ stub }

func (*fleeting) Lookup(context.Context, string) (view.Node, error) {
	return &fleeting{stub{entry: item.Entry{Mode: syscall.S_IFREG | 0o444, Ino: 2, Size: maxRead}}}, nil
}

func (*fleeting) ReadAt(_ context.Context, p []byte, _ int64) error {
	page := os.Getpagesize()
	return unix.Madvise(p[page-offsetIn(p, page):len(p)-page], unix.MADV_DONTNEED)
}

// serveZeros is a mount process on a real connection. Once it serves, it prints how many errors it has counted.
func serveZeros(t *testing.T, pipeless bool) {
	st, err := openState(4)
	require.NoError(t, err)
	s := newServer(3, st, &fleeting{stub{entry: item.Entry{Mode: syscall.S_IFDIR | 0o755, Ino: 1}}}, Options{Patience: time.Hour, Counters: &Counters{}, IsWarmer: isHelper})
	require.NoError(t, s.greet())
	if pipeless {
		require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 1, Max: 1}))
	}
	for _, c := range s.inheritRequests(time.Now()) {
		for s.retry(c); c.header().length.Load() > 0; {
			time.Sleep(time.Millisecond)
		}
	}
	fmt.Println(s.fs.Counters.errors.Load())
	s.read(&s.readers[0])
	<-s.gone
}

// killInMidReply kills mount processes under direct reads. It returns how many errors the reads got, and how many were counted.
func killInMidReply(t *testing.T, pipeless bool) (got, counted int64) {
	const asMountProcess = "TEST_AS_FRONT"
	if os.Getenv(asMountProcess) != "" {
		serveZeros(t, pipeless)
	}
	dir := t.TempDir()
	fd, err := connect(dir)
	if err != nil {
		t.Skip(err)
	}
	files := []*os.File{os.NewFile(uintptr(fd), "fuse"), newStateFile(t)}
	t.Cleanup(func() { require.NoError(t, Detach(dir)) })
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = files[0].Close() }) // which ends any call
	start := func() *exec.Cmd {
		c := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
		c.Env, c.ExtraFiles = []string{asMountProcess + "=1"}, files
		out, err := c.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, c.Start())
		_, err = fmt.Fscanln(bufio.NewReader(out), &counted)
		require.NoError(t, err)
		return c
	}
	mountProcess := start()
	buf, err := unix.Mmap(-1, 0, maxRead, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	require.NoError(t, err)
	first, err := unix.Open(dir+"/f", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	require.NoError(t, unix.Close(first)) // only the first close is a request, for which a new mount process's exec would wait
	file, err := unix.Open(dir+"/f", unix.O_RDONLY|unix.O_DIRECT|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	for range 20 {
		var reading sync.WaitGroup
		var stop atomic.Bool
		reading.Go(func() {
			for !stop.Load() {
				if _, err := unix.Pread(file, buf, 0); err != nil {
					got++
				}
			}
		})
		time.Sleep(10 * time.Millisecond)
		require.NoError(t, mountProcess.Process.Kill())
		require.Error(t, mountProcess.Wait())
		stop.Store(true)
		mountProcess = start()
		reading.Wait()
	}
	require.NoError(t, unix.Close(file))
	cancel()
	require.Error(t, mountProcess.Wait())
	return got, counted
}

func TestAMountProcessThatIsKilledInMidReplyFailsNoDirectRead(t *testing.T) {
	got, _ := killInMidReply(t, false)
	assert.Zero(t, got)
}

func TestAReplyThatAKillCutsForLackOfAPipeCountsAsAnError(t *testing.T) {
	got, counted := killInMidReply(t, true)
	assert.LessOrEqual(t, got, counted)
}

func TestTheLongestReplyFitsAnOrdinaryUsersPipe(t *testing.T) {
	var p pipe
	require.True(t, p.fill(make([]byte, maxRead+headroom)))
	CloseAll(p.ends)
	assert.LessOrEqual(t, p.size, 1<<20)
}
