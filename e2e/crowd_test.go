package e2e

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// readingCrowd has so many processes each make one read of four chunks of its own, all
// at once. Each prints the call's seconds and what it gave.
const readingCrowd = `import os, sys, time
fd = os.open(sys.argv[1], os.O_RDONLY)
gate, opener = os.pipe()
for rank in range(int(sys.argv[2])):
    if os.fork() == 0:
        os.close(opener)
        os.read(gate, 1)
        began = time.monotonic()
        try:
            got = len(os.pread(fd, 4 << 20, 8 * rank << 20))
        except OSError as e:
            got = -e.errno
        os.write(1, b"%f %d\n" % (time.monotonic() - began, got))
        os._exit(0)
os.close(opener)
for rank in range(int(sys.argv[2])):
    os.wait()`

// fourCores returns up to four of this process's cores, for taskset.
func fourCores(t *testing.T) string {
	var allowed unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	var cores []string
	for core := 0; len(cores) < min(4, allowed.Count()); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	return strings.Join(cores, ",")
}

// A call that has waited long for its first chunk must not get a whole new wait for its second.
func TestNoCallOfACrowdOnOverloadedStoragePassesTheDeadline(t *testing.T) {
	ownCores(t, 8)
	const ranks = 260
	_, top := slowStorage(t, 24, 8*ranks<<20, "input")
	out := startProgram(t, "taskset", "-c", fourCores(t), treecachePath, "local", "--nodes", "1", "--dir", t.TempDir(), "--cache-size", "2GiB", "--",
		"sh", "-c", fmt.Sprint("TREECACHE_PLAIN_ERRORS=1 ", systemPython, ` -c "$0" "$TREECACHE_PREFIX"`, top, "/input ", ranks), readingCrowd).wait(t).ok(t)
	calls, slowest := 0, 0.0
	for line := range strings.Lines(out) {
		var seconds float64
		var got int
		_, err := fmt.Sscan(line, &seconds, &got)
		require.NoError(t, err)
		assert.True(t, got > 0 || got == -int(unix.EIO), line)
		calls, slowest = calls+1, max(slowest, seconds)
	}
	assert.Equal(t, ranks, calls)
	assert.Greater(t, slowest, 25.0, "storage was not overloaded")
	assert.Less(t, slowest, 30.0)
	t.Logf("the slowest call took %.1f s", slowest)
}
