package deadline

import (
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/mount/ask"
	"kestrel.example/treecache/internal/sys/procfs"
	"kestrel.example/treecache/internal/sys/timed"
)

// copier returns a thread that sleeps in a long sendfile from an offset, which is its file's position or else an argument.
func copier(t *testing.T, from int64, byPosition bool) procfs.Thread {
	file, err := os.CreateTemp(t.TempDir(), "")
	require.NoError(t, err)
	require.NoError(t, file.Truncate(1<<30))
	offset := &from
	if byPosition {
		_, err = file.Seek(from, 0)
		require.NoError(t, err)
		offset = nil
	}
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	require.NoError(t, unix.SetNonblock(pair[0], true))
	for err == nil {
		_, err = unix.Write(pair[0], make([]byte, 1<<16))
	}
	require.NoError(t, unix.SetNonblock(pair[0], false))
	thread := make(chan procfs.Thread)
	go func() {
		runtime.LockOSThread()
		defer file.Close()
		defer unix.Close(pair[0])
		thread <- procfs.Thread(unix.Gettid())
		for err := error(unix.EINTR); err == unix.EINTR; { //nolint:errorlint // it is never wrapped
			_, err = unix.Sendfile(pair[0], int(file.Fd()), offset, 1<<29)
		}
	}()
	t.Cleanup(func() { _ = unix.Close(pair[1]) })
	c := <-thread
	require.Eventually(t, func() bool { return c.CallNow().Number == unix.SYS_SENDFILE }, time.Minute, time.Millisecond)
	return c
}

func TestACopyThatIsOutOfTimeEndsShortAndTheNextHasItsOwnTime(t *testing.T) {
	const mib, page = 1 << 20, 4096
	for _, byPosition := range []bool{false, true} {
		first, next := copier(t, 0, byPosition), copier(t, 2*mib, byPosition)
		withTimer(t, func(t *testing.T, tm *timer) {
			read := func(c procfs.Thread, off uint64, delay time.Duration) (served, short bool) {
				w := tm.Begin(0, ask.Question{Caller: c, Inode: tm.top, Off: off, End: off + page, Arrived: time.Now()}, false)
				err := timed.Sleep(w, delay)
				defer w.FinishRead(err)
				return err == nil, err != nil && w.CutsCopyShort()
			}
			for _, off := range []uint64{0, mib} {
				served, _ := read(first, off, patience*2/5)
				require.True(t, served)
			}
			_, short := read(first, 2*mib, patience*2/5)
			assert.True(t, short)
			served, _ := read(next, 2*mib, patience*2/5)
			assert.True(t, served)

			time.Sleep(patience)
			served, short = read(first, 3*mib, forGood)
			assert.False(t, served || short, "bytes that take all of the time are an error")
		})
	}
}

func TestHalfOfADirectReadNeedsAllOfIt(t *testing.T) {
	const mib = 1 << 20
	pipe := make([]int, 2)
	require.NoError(t, unix.Pipe2(pipe, unix.O_CLOEXEC))
	defer unix.Close(pipe[1])
	thread := make(chan procfs.Thread)
	go func() {
		runtime.LockOSThread()
		defer unix.Close(pipe[0])
		thread <- procfs.Thread(unix.Gettid())
		_, _ = unix.Readv(pipe[0], [][]byte{make([]byte, mib)})
	}()
	c := <-thread
	require.Eventually(t, func() bool { return c.CallNow().Number == unix.SYS_READV }, time.Minute, time.Millisecond)
	withTimer(t, func(t *testing.T, tm *timer) {
		for off, want := range map[uint64][2]int64{0: {0, mib}, mib / 2: {0, mib}, mib: {mib, mib * 3 / 2}} {
			from, to := tm.Begin(0, ask.Question{Caller: c, Inode: tm.top, Off: off, End: off + mib/2, Direct: true}, false).Needed()
			assert.Equal(t, want, [2]int64{from, to})
		}
	})
}
