package save

import (
	"errors"
	"os"
	"sync/atomic"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/image"
	"kestrel.example/treecache/testbed/standin"
)

func TestNothingIsSavedOrComparedFromBelowADirectoryThatWasMovedAndPutBack(t *testing.T) {
	for name, try := range map[string]func(site, *image.File) error{
		"a first save": func(s site, _ *image.File) error {
			_, err := Save(s.Context(), s.dir, s.out+"2", Choices{}, unlimited, new(Progress))
			return err
		},
		"a save of the same tree": func(s site, _ *image.File) error {
			_, err := Save(s.Context(), s.dir, s.out, Choices{}, unlimited, new(Progress))
			return err
		},
		"a diff": func(s site, f *image.File) error {
			_, _, err := Diff(s.Context(), f, unlimited)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			disk := newSite(t, map[string][]byte{"env/lib/sub/a": []byte("v1")})
			var moves atomic.Bool
			s := disk.served(standin.Config{Restamp: func(a *fuse.Attr) {
				if a.IsRegular() && moves.Swap(false) { // so the last name that is read has been found
					assert.NoError(t, errors.Join(os.Rename(disk.at("env/lib"), disk.at("env/old")), os.Rename(disk.at("env/old"), disk.at("env/lib"))))
				}
			}})
			s.save()
			s.settle() // so that no content is read again, which would look at the directories by itself
			f, err := image.OpenFile(s.out)
			require.NoError(t, err)
			defer f.Close()
			moves.Store(true)
			require.ErrorContains(t, try(s, f), "changed while the tree was being read")
		})
	}
}
