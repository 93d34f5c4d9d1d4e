package internal

import (
	"go/build"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// layers lists the folders of internal from the top down, as docs/architecture.md does.
var layers = strings.Fields(`site/checkup site/helper launch control site/handover site/listener supervisor mount cache root ledger prefetch
	image storage topology view status site/rpc job item window sys`)

func TestNoImportRunsUpwards(t *testing.T) {
	layerOf := func(dir string) int {
		layer := slices.IndexFunc(layers, func(folder string) bool { return strings.HasPrefix(dir+"/", folder+"/") })
		require.NotEqual(t, -1, layer, "%s is in no layer", dir)
		return layer
	}
	require.NoError(t, filepath.WalkDir(".", func(dir string, e fs.DirEntry, err error) error {
		if err != nil || !e.IsDir() || dir == "." {
			return err
		}
		p, _ := build.ImportDir(dir, 0) // a folder with no Go files has no imports
		for _, imported := range p.Imports {
			if below, ours := strings.CutPrefix(imported, "kestrel.example/treecache/internal/"); ours {
				assert.GreaterOrEqual(t, layerOf(below), layerOf(dir), "%s imports %s", dir, below)
			}
		}
		return nil
	}))
}

// The deadline and the guard see a request only as an ask.Question, so each can be read and tested with no mount.
func TestTheMountsLayersKnowNothingOfTheServer(t *testing.T) {
	for _, dir := range []string{"mount/ask", "mount/deadline", "mount/guard"} {
		p, err := build.ImportDir(dir, 0)
		require.NoError(t, err)
		for _, imported := range slices.Concat(p.Imports, p.TestImports) {
			assert.NotContains(t, imported, "fuse", dir)
		}
	}
}
