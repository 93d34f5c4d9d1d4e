package fuse

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

// longTarget makes a reply of more than a page.
var longTarget = strings.Repeat("t", 4095)

// links has a symlink by every name.
type links struct{ stub }

func (*links) Lookup(context.Context, string) (view.Node, error) {
	return &stub{entry: item.Entry{Mode: syscall.S_IFLNK | 0o777, Ino: 2, Target: longTarget}}, nil
}

// serveUntilKilled is a mount process on a real connection. If it is doomed, its inbox is unmapped as by swapping while the reader
// sleeps, and it then prints a line.
func serveUntilKilled(t *testing.T, doomed, mayLock bool) {
	st, err := openState(4)
	require.NoError(t, err)
	if !mayLock {
		require.NoError(t, unix.Munlockall())
		st.pinned[0] = func() bool { return false }
	}
	s := newServer(3, st, &links{stub{entry: item.Entry{Mode: syscall.S_IFDIR | 0o755, Ino: 1}}}, Options{Patience: time.Hour, Counters: &Counters{}, IsWarmer: isHelper})
	require.NoError(t, s.greet())
	for _, c := range s.inheritRequests(time.Now()) {
		s.retry(c)
	}
	if doomed {
		time.AfterFunc(20*time.Millisecond, func() {
			_ = unix.Madvise(st.inbox(0)[:1], unix.MADV_DONTNEED) // which is refused if it is locked
			fmt.Println()
		})
	}
	s.read(&s.readers[0])
	<-s.gone
}

func TestAMountProcessThatIsKilledWithItsInboxSwappedOutFailsNoCall(t *testing.T) {
	const asMountProcess = "TEST_AS_FRONT"
	if role := os.Getenv(asMountProcess); role != "" {
		serveUntilKilled(t, role != "next", role != "unlocked")
	}
	dir := t.TempDir()
	fd, err := connect(dir)
	if err != nil {
		t.Skip(err)
	}
	files := []*os.File{os.NewFile(uintptr(fd), "fuse"), newStateFile(t)}
	t.Cleanup(func() { require.NoError(t, Detach(dir)) })
	// A call that no mount process answers ends only with the connection's last descriptor.
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = files[0].Close() })
	mountProcess := func(role string) *exec.Cmd {
		c := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
		c.Env, c.ExtraFiles = []string{asMountProcess + "=" + role}, files
		return c
	}
	// On one core where no waking thread preempts, the call comes between the kill and the reader's waking. The thread ends with the test.
	runtime.LockOSThread()
	var cores, one unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &cores))
	for core := 0; one.Count() == 0; core++ {
		if cores.IsSet(core) {
			one.Set(core)
		}
	}
	require.NoError(t, unix.SchedSetaffinity(0, &one))
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH}, 0) // a user who has been niced may not
	for i, role := range []string{"locked", "unlocked", "locked", "unlocked", "locked", "unlocked"} {
		doomed, next, link := mountProcess(role), mountProcess("next"), fmt.Sprint(dir, "/", i)
		out, err := doomed.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, doomed.Start())
		_, err = out.Read(make([]byte, 1))
		require.NoError(t, err)
		started := make(chan error, 1)
		go func() {
			_ = doomed.Wait() // it is killed
			started <- next.Start()
		}()
		time.Sleep(5 * time.Millisecond)
		require.NoError(t, doomed.Process.Kill())
		target, err := os.Readlink(link)
		require.NoError(t, <-started)
		require.NoError(t, err, role)
		require.Equal(t, longTarget, target)
		require.NoError(t, next.Process.Kill())
		require.Error(t, next.Wait())
	}
}
