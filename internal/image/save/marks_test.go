package save

import (
	"cmp"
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

func TestAnInstallIsSeenInAnEnvironmentThatOnlyTheManifestNames(t *testing.T) {
	for _, count := range []int{5, 40} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			files := map[string][]byte{}
			packagesOf := func(env int) string { return fmt.Sprintf("part%d/env%[1]d/lib/python3.11/site-packages", env) }
			for env := range count {
				files[packagesOf(env)+"/model-1"] = nil
			}
			s := newSite(t, files)
			s.save()
			saved, err := image.Describe(s.out)
			require.NoError(t, err)
			for env := range count + 1 { // the last is in no snapshot
				list := func(dir string) (names item.Listing) {
					entries, _ := os.ReadDir(dir)
					for _, e := range entries {
						names = append(names, item.Name{Name: e.Name()})
					}
					if dir == s.at(packagesOf(env)) {
						names = append(names, item.Name{Name: "added"})
					}
					return names
				}
				apart, err := saved.InstalledApart(list, func() (*image.File, error) {
					require.Equal(t, 40, count, "the header names them all")
					return image.OpenFile(s.out)
				})
				require.NoError(t, err)
				if found := cmp.Or(saved.Installed(nil, nil, list), apart); env < count {
					require.Equal(t, s.at(packagesOf(env)), found)
				} else {
					require.Empty(t, found)
				}
			}
		})
	}
}
