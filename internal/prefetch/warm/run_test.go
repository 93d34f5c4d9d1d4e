package warm

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// isOpened carries out an order for each of paths below prefix, and reports whether that opens file.
func isOpened(t *testing.T, prefix, file string, paths ...string) bool {
	require.NoError(t, os.WriteFile(file, []byte("x"), 0o644))
	events, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	require.NoError(t, err)
	defer unix.Close(events)
	_, err = unix.InotifyAddWatch(events, file, unix.IN_OPEN)
	require.NoError(t, err)
	top, err := os.Open(prefix)
	require.NoError(t, err)
	defer top.Close()

	for _, p := range paths {
		decode(string(order{readAhead, p, 0, 1}.encode())).carryOut(int(top.Fd()))
	}
	n, _ := unix.Read(events, make([]byte, 4096))
	return n > 0
}

func TestTheHelperReadsAFileWhateverItsName(t *testing.T) {
	prefix, name := t.TempDir(), "/a \"b\"\n\xff"
	assert.True(t, isOpened(t, prefix, prefix+name, "/no/such/file", name))
}

func TestTheHelperNeverLeavesTheMount(t *testing.T) {
	outside := t.TempDir()
	require.NoError(t, os.Mkdir(outside+"/mnt", 0o755))
	require.NoError(t, os.Symlink(outside+"/file", outside+"/mnt/absolute"))
	require.NoError(t, os.Symlink("../file", outside+"/mnt/relative"))
	assert.False(t, isOpened(t, outside+"/mnt", outside+"/file", "/absolute", "/relative"))
}

func TestSpareThreadsGetOrdersOnlyFromABacklog(t *testing.T) {
	for orders, passed := range map[int]int{2: 0, 10: 7} {
		spare, own := make(chan order, orders), 0
		dispatch(bytes.NewReader(bytes.Repeat(order{drop, "/a", 0, 1}.encode(), orders)), func(order) { own++ }, spare)
		assert.Len(t, spare, passed)
		assert.Equal(t, orders-passed, own)
	}
}
