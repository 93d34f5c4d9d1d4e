package storage

import (
	"os"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

// These tests are of changes that a plain stat does not show.

func TestNoStampVouchesForAFileOnTmpfsOrInAnExportedImage(t *testing.T) {
	t.Parallel()
	for _, s := range []site{onTmpfs(t), onQuirks(t, &quirks{image: true})} {
		s.write("a", "a")
		e := s.start().stat("a")
		assert.False(t, Unchanged(e, e))
	}
}

func TestOnlyNFSThatShowsThePathWhichItCoversIsTheClientsOwnMount(t *testing.T) {
	for source, automatic := range map[string]bool{"server:/export/a": true, "referred:/b": true, "server:/export/b": false} {
		table := newMountTable([]*mountinfo.Info{
			{ID: 2, Parent: 1, Mountpoint: "/p", FSType: "nfs4", Source: "server:/export", Root: "/"},
			{ID: 3, Parent: 2, Mountpoint: "/p/a", FSType: "nfs4", Source: source, Root: "/"},
		}, nil)
		assert.Equal(t, automatic, table["/p/a"].automatic, source)
	}
}

func TestAClocksLagHoldsAtAnyLevelOfItsMount(t *testing.T) {
	r := Reader{pinned: pinned{lags: map[string]time.Duration{"/p/lab": time.Minute}}}
	for point, lag := range map[string]int64{"/p": 60, "/p/lab": 60, "/p/lab/me": 60, "/p/label": 0} {
		assert.Equal(t, lag, r.stamped(&mount{point: point}, item.Timestamp{}).Unix(), point)
	}
}

func TestAFileThatIsBeingCutInHalfIsNotServedShort(t *testing.T) {
	t.Parallel()
	const size = 64 << 20
	q := &quirks{cacheLife: time.Hour}
	s := onQuirks(t, q)
	for _, name := range []string{"shard", "whole"} {
		s.write(name, "")
		require.NoError(t, os.Truncate(s.at(name), size))
	}
	j := s.start()
	// The stamp comes only after all the looks that a file at rest gets.
	looks := 0
	q.hook(hooks{attributes: func(a *fuse.Attr) {
		if a.IsRegular() {
			looks++
		}
	}})
	j.stat("whole")
	q.hook(hooks{attributes: func(a *fuse.Attr) {
		if !a.IsRegular() {
			return
		}
		if looks--; looks >= 0 {
			a.Blocks = 2 * size / 512
		} else {
			a.Ctime += 3600
		}
	}})
	_, err := j.ask("shard")
	assertRefusal(t, unix.ESTALE, err)
}

func TestADirectoryThatIsSwappedAndThenGainsANameGivesNoNewFile(t *testing.T) {
	t.Parallel()
	s := onQuirks(t, &quirks{directorySize: hugeDirectory + 1})
	s.write("train/a", "v1", "train/b", "v1", "next/b", "v2")
	j := s.start()
	j.gives("train/a", "v1")
	s.rename("train", "old")
	s.rename("next", "train")
	s.write("train/READY", "")
	j.refuses("train/b", unix.ESTALE)
}
