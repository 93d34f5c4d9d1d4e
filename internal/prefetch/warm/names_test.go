package warm

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/view"
)

func TestANamerOpensEachDirectoryOnceAndOnlySoMany(t *testing.T) {
	prefix := t.TempDir()
	top, err := os.Open(prefix)
	require.NoError(t, err)
	defer top.Close()
	paths := view.Paths(nil).Add("/", "name").Add("/gone", "name")
	for i := range 5 {
		dir := fmt.Sprint("/", i)
		require.NoError(t, os.Mkdir(prefix+dir, 0o755))
		paths = paths.Add(dir, "one").Add(dir, "two")
	}
	n := newNamer(int(top.Fd()))
	n.most = 3
	for path := range paths.All() {
		n.lookUp(path)
	}
	require.Len(t, n.dirs, n.most)
	for _, dir := range []string{"", "/0", "/1"} {
		opened, _ := os.Stat(fmt.Sprint("/proc/self/fd/", n.dirs[dir+"/"]))
		named, _ := os.Stat(prefix + dir)
		assert.True(t, os.SameFile(named, opened), dir)
	}
}
