package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAJobRunsUnderALimitOnFileSize(t *testing.T) {
	t.Parallel()
	file := t.TempDir() + "/f"
	require.NoError(t, os.WriteFile(file, []byte("hello"), 0o644))
	p := startProgram(t, "prlimit", "--fsize=2000000000", treecachePath, "local", "-q", "--nodes", "1", "--cache-size", "64MiB", "--dir", t.TempDir(), "--", "cat", "{treecache}"+file)
	assert.Equal(t, "hello", p.wait(t).ok(t))
}
