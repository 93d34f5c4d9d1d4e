package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/standin"
)

// Each job uses 45% of its caches, and tempts the guessers with several times more.
func TestWrongGuessesLeaveRoomForWhatRanksUse(t *testing.T) {
	ownCores(t, 8)
	const nodes, cache, used = 2, 64 << 20, 56 << 20
	for name, c := range map[string]struct {
		dirs, size, below, beside int
		read                      string
	}{
		"the heads of large files":         {used >> 23, 16 << 20, 0, 0, "dd bs=1M count=1 iflag=direct"},
		"directories with raw files below": {used >> 20, 128 << 10, 512 << 10, 0, "dd bs=128k iflag=direct"},
		"directories with one large file":  {used >> 20, 128 << 10, 0, 32 << 20, "dd bs=128k iflag=direct"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disk := t.TempDir()
			for i := range 8 * c.dirs {
				dir := filepath.Join(disk, fmt.Sprintf("s%03d", i/8))
				sparse(t, filepath.Join(dir, fmt.Sprint("f", i%8)), c.size)
				sparse(t, filepath.Join(dir, "raw", fmt.Sprint("f", i%8)), c.below)
				sparse(t, filepath.Join(dir, "large"), c.beside)
			}
			server := serveStandin(t, standin.Config{Dir: disk})
			top := mountStandin(t, server, "job")
			script := fmt.Sprintf(`set -e; for epoch in 1 2; do for f in $TREECACHE_PREFIX%s/s*/f*; do %s status=none if=$f of=/dev/null; done; done`, top, c.read)
			runLocal(t, nodes, script, "--path", top, "--cache-size", fmt.Sprint(cache)).ok(t)

			counts := server.Counts()
			assert.Equal(t, 1, counts.MostFetches, counts.MostFetched)
			assert.Less(t, counts.Ops.Bytes, int64(nodes*cache*3/4))
		})
	}
}

func sparse(t *testing.T, file string, size int) {
	require.NoError(t, os.MkdirAll(filepath.Dir(file), 0o755))
	require.NoError(t, os.WriteFile(file, nil, 0o644))
	require.NoError(t, os.Truncate(file, int64(size)))
}
