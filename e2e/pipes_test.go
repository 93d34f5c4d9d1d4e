package e2e

import (
	"bufio"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/job"
)

// Linux would give the rank a pipe of the mount's own, which nothing outside feeds or drains.
func TestANamedPipeShowsAsItIsButCannotBeOpened(t *testing.T) {
	t.Parallel()
	top := t.TempDir()
	shell(t, top, "mkfifo -m 640 pipe")
	const look = "stat -c '%F %a' pipe; "
	enter := "cd $TREECACHE_PREFIX" + top + "; "
	assert.Equal(t, "fifo 640\n./pipe\n", runLocal(t, 1, enter+look+"find . -type p", "-q").ok(t))
	for _, open := range []string{"timeout 20 cat pipe", "(echo lost 1<>pipe)"} {
		r := runLocal(t, 1, enter+look+open+" || echo refused", "-q")
		assert.Equal(t, "fifo 640\nrefused\n", r.stdout, open)
		assertFailed(t, r, top+"/pipe")
		assert.Contains(t, r.stderr, "is a named pipe")
	}
}

func TestANamedPipeInPlaceIsStoragesOwn(t *testing.T) {
	t.Parallel()
	backing, storage := writableStorage(t)
	shell(t, backing, "mkdir -p tree/sub; mkfifo tree/sub/pipe; touch tree/kept")
	c := startCluster(t, 1, "--in-place", storage+"/tree")
	outside, err := os.OpenFile(storage+"/tree/sub/pipe", os.O_RDWR, 0)
	require.NoError(t, err)
	defer outside.Close()
	out := treecache(t, "exec", "--dir", c.state, "--", "env", "TREECACHE_PLAIN_ERRORS=1", "sh", "-c", `cd "$0/sub"
		echo passed >pipe & head -1 "$0/sub/pipe"; wait; stat -c %F pipe
		echo lost >"$1$0/sub/pipe" || echo refused
		rm "$2$0/kept"; echo out >pipe`, storage+"/tree", c.prefix(0), job.Dir(c.state+"/0").Uncovered())
	require.Equal(t, "passed\nfifo\nrefused\n", out.stdout, out.stderr)
	require.NoError(t, outside.SetReadDeadline(time.Now().Add(patience)))
	line, _ := bufio.NewReader(outside).ReadString('\n')
	assert.Equal(t, "out\n", line)
	assert.Contains(t, out.stderr, "Read-only file system")
	assert.FileExists(t, backing+"/tree/kept")
}

func TestANamedPipeInPlaceIsNeverASecondOne(t *testing.T) {
	t.Parallel()
	backing, storage := writableStorage(t)
	shell(t, backing, "mkdir tree; mkfifo tree/pipe")
	local := t.TempDir()
	shell(t, local, "install -m 111 /bin/bash hidden")
	c := startCluster(t, 1, "--in-place", storage+"/tree")
	out := treecache(t, "exec", "--dir", c.state, "--", "env", "TREECACHE_PLAIN_ERRORS=1", "sh", "-c", `cd "$1"
		echo copied >"$0" & cp "$0" copy; wait; cat copy
		./hidden -c 'echo lost 1<>"$0" || echo refused' "$0"`, storage+"/tree/pipe", local)
	assert.Equal(t, "copied\nrefused\n", out.stdout, out.stderr)
}
