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
