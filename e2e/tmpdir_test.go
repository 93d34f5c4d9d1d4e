package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Containers often have such a directory, and TMPDIR is not a choice that was made for the cache.
func TestLocalPassesOverATMPDIRInWhichOthersCouldReplaceItsDirectory(t *testing.T) {
	t.Parallel()
	open := t.TempDir()
	require.NoError(t, os.Chmod(open, 0o777))
	r := startProgram(t, "env", "TMPDIR="+open, treecachePath, "local", "--nodes", "1", "--", "sh", "-c", "echo $TREECACHE_PREFIX").wait(t)
	assert.Regexp(t, `^/tmp/treecache\d+/`, r.ok(t))
	assert.Contains(t, r.stderr, "is not sticky")
}
