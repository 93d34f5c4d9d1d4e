package remember

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/image/memory"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
)

// In a project's directory, a colleague can give a memory's name to any other directory.
func TestALaunchRemovesOnlyItsOwnFilesFromAMemory(t *testing.T) {
	dir, old := t.TempDir(), time.Now().Add(-2*memory.TraceLife)
	names := item.Listing{{Name: "0123456789abcdef.trace"}, {Name: "thesis.tex"}}
	for _, n := range names {
		require.NoError(t, os.WriteFile(filepath.Join(dir, n.Name), nil, 0o600))
		require.NoError(t, os.Chtimes(filepath.Join(dir, n.Name), old, old))
	}
	s := newStore(job.Memory{Dir: dir}, names)
	s.survey()
	assert.NoFileExists(t, filepath.Join(dir, names[0].Name))
	s.giveBack(0)
	assert.FileExists(t, filepath.Join(dir, names[1].Name))
}
