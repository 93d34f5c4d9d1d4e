package image

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/item"
)

func TestAnInstallIsSeenInAnEnvironmentBesideThoseThatTheHeaderNames(t *testing.T) {
	saved := Info{Dir: t.TempDir()}
	tree := map[string]item.Listing{}
	packagesOf := func(env int) string { return filepath.Join(saved.Dir, fmt.Sprint("env", env), "conda-meta") }
	for env := range 50 {
		tree[saved.Dir] = append(tree[saved.Dir], item.Name{Name: fmt.Sprint("env", env)})
		tree[packagesOf(env)] = item.Listing{{Name: "model-1"}}
	}
	for dir, names := range tree {
		saved.marks.Packages += Fingerprint(dir, names)
	}
	saved.marks.Shallowest = "env0/conda-meta\x00"
	list := func(dir string) item.Listing { return tree[dir] }

	assert.Empty(t, saved.Installed(nil, nil, list))
	tree[packagesOf(49)] = item.Listing{{Name: "model-2"}}
	assert.Equal(t, packagesOf(49), saved.Installed(nil, nil, list))
}
