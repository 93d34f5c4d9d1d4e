package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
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
