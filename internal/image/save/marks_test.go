package save

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/image"
	"kestrel.example/treecache/internal/item"
)

func TestAnInstallIsSeenInAnEnvironmentThatLiesApartFromManyOthers(t *testing.T) {
	packages := []string{"more/env/lib/python3.11/site-packages", "other/lib/python3.12/site-packages", "more/env2/lib/python3.11/site-packages"}
	for env := range 30 {
		packages = append(packages, fmt.Sprintf("env%d/lib/python3.11/site-packages", env))
	}
	files := map[string][]byte{}
	for _, dir := range packages {
		files[dir+"/model-1"] = nil
	}
	s := newSite(t, files)
	s.save()
	saved, err := image.Describe(s.out)
	require.NoError(t, err)
	list := func(dir string) (names item.Listing) {
		entries, _ := os.ReadDir(dir)
		for _, e := range entries {
			names = append(names, item.Name{Name: e.Name()})
		}
		return names
	}
	for _, dir := range packages {
		require.Empty(t, saved.Installed(nil, nil, list))
		upgraded := func(listed string) item.Listing {
			if listed == s.at(dir) {
				return item.Listing{{Name: "model-2"}}
			}
			return list(listed)
		}
		require.Equal(t, s.at(dir), saved.Installed(nil, nil, upgraded))
	}
}
