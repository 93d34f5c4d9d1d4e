package warm

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestTheHelperReadsADirectoryWhateverItsName(t *testing.T) {
	dir := t.TempDir() + "/a \"b\"\n\xff"
	require.NoError(t, os.Mkdir(dir, 0o755))
	require.NoError(t, unix.Mkfifo(dir+"/fifo", 0o644))
	require.NoError(t, os.WriteFile(dir+"/file", []byte("x"), 0o644))
	fd, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	require.NoError(t, err)
	events := os.NewFile(uintptr(fd), "inotify")
	defer events.Close()
	_, err = unix.InotifyAddWatch(fd, dir+"/file", unix.IN_OPEN)
	require.NoError(t, err)

	orders := fmt.Sprintf(orderFormat+orderFormat, true, "/no/such/directory", true, dir)
	require.NoError(t, Run(strings.NewReader(orders)))
	require.NoError(t, events.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err = events.Read(make([]byte, 4096))
	require.NoError(t, err)
}
