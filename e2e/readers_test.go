package e2e

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/status"
	"kestrel.example/treecache/testbed/standin"
)

// These tests are of --readers. tcfault's have machines with mounts of their own.

const readersChunks = 128

// A readersInput is one large file on storage, as data/f below top.
type readersInput struct {
	*standin.Server
	disk, top string
	// sum is what sha256sum says of it.
	sum string
}

func newReadersInput(t *testing.T) readersInput {
	disk, content := t.TempDir(), make([]byte, readersChunks<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	require.NoError(t, os.Mkdir(disk+"/data", 0o755))
	require.NoError(t, os.WriteFile(disk+"/data/f", content, 0o644))
	time.Sleep(100 * time.Millisecond) // past the clocks' skew
	server := serveStandin(t, standin.Config{Dir: disk})
	return readersInput{server, disk, mountStandin(t, server, "all"), fmt.Sprintf("%x  -\n", sha256.Sum256(content))}
}

// startSum begins to read the input on the fourth node. The root would read for its own ranks by itself.
func (in readersInput) startSum(t *testing.T, c *cluster) *process {
	return startProgram(t, "sh", "-c", `LC_ALL=C sha256sum <"$0"`, c.prefix(3)+in.top+"/data/f")
}

func TestEveryReaderHasItsShareOfEachKindOfInput(t *testing.T) {
	ownCores(t, 4)
	in, snapshot := newReadersInput(t), "/saved"
	treecache(t, "snapshot", "save", in.top+"/data", "--out", in.disk+snapshot).ok(t)
	time.Sleep(100 * time.Millisecond)
	for name, flags := range map[string][]string{
		"unnamed": nil, "named": {"--path", in.top + "/data"}, "preloaded": {"--preload", in.top + "/data"},
		"saved": {"--snapshot", in.top + snapshot, "--path", in.top + "/data"},
	} {
		in.Reset()
		c := startCluster(t, 5, append(flags, "--readers", "4")...)
		assert.Equal(t, in.sum, in.startSum(t, c).wait(t).ok(t), name)
		var shares []int64
		for _, n := range c.status(t).Nodes {
			shares = append(shares, n.Storage.Bytes>>20)
		}
		slices.Sort(shares)
		assert.Zero(t, shares[0], name)
		assert.Positive(t, shares[1], name)
		t.Log(name, shares)
		assert.Equal(t, 1, in.Counts().MostFetches, name)
		c.wait(t).ok(t)
	}
}

func TestReadersGiveTheRightBytesUnderFaults(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct {
		root   bool
		signal syscall.Signal
	}{
		"a reader is killed and restarted": {false, syscall.SIGKILL},
		"a reader is paused":               {false, syscall.SIGSTOP},
		"the root is killed":               {true, syscall.SIGKILL},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			in := newReadersInput(t)
			c := startCluster(t, 5, "--readers", "5", "--deadline", "2m")
			midway := atRead(t, in.Server, readersChunks*3/4)
			sum := in.startSum(t, c)
			midway(func() {
				others := c.status(t).Nodes[:3]
				victim := others[max(slices.IndexFunc(others, func(n status.Node) bool { return n.Root == fault.root }), 0)]
				killAtEnd(t, victim.PID)
				require.NoError(t, syscall.Kill(victim.PID, fault.signal))
			})
			assert.Equal(t, in.sum, sum.wait(t).ok(t))
			assert.LessOrEqual(t, in.Counts().MostFetches, 3)
		})
	}
}

func TestNoNodeShowsWhatReadersHaveReadOfAChangedFile(t *testing.T) {
	t.Parallel()
	in := newReadersInput(t)
	old := t.TempDir() + "/old"
	shell(t, in.disk, "cp data/f "+old)
	c := startCluster(t, 4, "--readers", "4", "--deadline", "2m")
	midway := atRead(t, in.Server, readersChunks*3/4)
	sum := in.startSum(t, c)
	midway(func() {
		shell(t, in.disk, fmt.Sprintf("dd if=/dev/zero of=data/f bs=1M count=%d conv=notrunc", readersChunks))
	})
	assert.Contains(t, sum.wait(t).stderr, "Stale file handle")
	const tryEach = `import os, sys
cached, old = (os.open(p, os.O_RDONLY) for p in sys.argv[1:])
for at in range(0, os.fstat(old).st_size, 1 << 20):
    try: assert os.pread(cached, 4096, at) == os.pread(old, 4096, at), at
    except OSError: pass`
	for node := range 4 {
		startProgram(t, systemPython, "-c", tryEach, c.prefix(node)+in.top+"/data/f", old).wait(t).ok(t)
	}
}

func TestReadersShareOneBudgetOfOperations(t *testing.T) {
	t.Parallel()
	// The slack is for the lookups of a reader that is given up on before it has reported them.
	const perSecond, slack = 50, 30
	in := newReadersInput(t)
	c, began := startCluster(t, 4, "--readers", "4", "--storage-ops", fmt.Sprint(perSecond)), time.Now()
	before := status.Summarize(c.status(t)).Storage.Calls
	assert.Equal(t, in.sum, in.startSum(t, c).wait(t).ok(t))
	calls := status.Summarize(c.status(t)).Storage.Calls - before
	assert.Less(t, float64(calls), perSecond*time.Since(began).Seconds()+slack)
}
