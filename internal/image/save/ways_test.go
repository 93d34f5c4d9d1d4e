package save

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/image"
	"kestrel.example/treecache/internal/storage"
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
			_, _, err := Diff(s.Context(), f, unlimited, new(Progress))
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

func TestARoundFailsASaveIfADirectoryThatHasGainedANameWasMovedAndPutBack(t *testing.T) {
	disk := newSite(t, map[string][]byte{"data/env/a": []byte("v1")})
	s := disk.served(standin.Config{})
	ctx, stopRounds := context.WithCancel(t.Context())
	stopRounds() // the test makes the only one
	src := newSource(ctx, s.at("data/env"), []string{s.at("data/env")}, unlimited, new(Progress))
	defer src.Close()
	top, err := src.pin(t.Context(), src.dir)
	require.NoError(t, err)
	_, _, err = src.entry(t.Context(), storage.EntryRequest{Path: s.at("data/env/a"), Parent: top, Inline: true})
	require.NoError(t, err)

	disk.write("data/log", nil)
	require.NoError(t, storage.AwaitClock(t.Context(), time.Now().Add(time.Second))) // so that the name does not explain the move's stamp
	require.NoError(t, errors.Join(os.Rename(disk.at("data"), disk.at("old")), os.Rename(disk.at("old"), disk.at("data"))))
	require.ErrorContains(t, src.checkWays(t.Context()), "changed while the tree was being read")
}
