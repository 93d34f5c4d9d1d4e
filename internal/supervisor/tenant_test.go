package supervisor

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/job"
)

func TestANodeMayBeLeftOverOnceItsAncestorsHaveChanged(t *testing.T) {
	for lineage, leftOver := range map[string]bool{lineageOf(os.Getpid()): false, fmt.Sprint(os.Getpid(), " 0 "): true} {
		dir := t.TempDir()
		require.NoError(t, os.Symlink(lineage, filepath.Join(dir, lineageName)))
		assert.Equal(t, leftOver, mayBeLeftOver(job.Dir(dir)))
	}
}

func TestNoRankJoinsALeftOverNodeThatNobodyHears(t *testing.T) {
	dir := job.Dir(t.TempDir())
	reader, messages, err := os.Pipe()
	require.NoError(t, err)
	defer messages.Close()
	require.NoError(t, reader.Close())
	markUnheard(dir, int32(messages.Fd()))
	require.NoError(t, checkTenant(dir), "its starter still lives")

	require.NoError(t, os.Symlink(fmt.Sprint(os.Getpid(), " 0 "), filepath.Join(string(dir), lineageName)))
	assert.ErrorContains(t, checkTenant(dir), "may be an earlier job's")
}
