package storage

import (
	"context"
	"os"
	"path"
	"path/filepath"
	"testing"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

// rootsItems is a root that has only these paths.
type rootsItems struct {
	view.Items
	entries map[string]item.Entry
}

// rootWith returns a root that has dirs on storage. What lies above them is its own.
func rootWith(dirs ...string) rootsItems {
	entries := map[string]item.Entry{}
	for _, dir := range dirs {
		for above := dir; above != "/"; {
			above = path.Dir(above)
			if _, ok := entries[above]; !ok {
				entries[above] = waypoint(above)
			}
		}
		entries[dir] = item.Entry{Mode: unix.S_IFDIR}
	}
	return rootsItems{entries: entries}
}

func (r rootsItems) Entry(_ context.Context, name string) (item.Entry, error) {
	if e, ok := r.entries[name]; ok {
		return e, nil
	}
	return item.Entry{}, item.ErrMissing
}

func (r rootsItems) Whole(_ context.Context, key item.Key) (item.Answer, error) {
	var names item.Dirents
	for name := range r.entries {
		if name != "/" && path.Dir(name) == key.Path {
			names = append(names, item.Name{Name: path.Base(name), Ino: 1, Type: unix.DT_DIR})
		}
	}
	return names.Listing().Pages(true)[0], nil
}

func withStorageAt(points ...string) mountTable {
	table := mountTable{"/": {point: "/", class: local}}
	for _, point := range points {
		table[point] = &mount{point: point, class: shared}
	}
	return table
}

func listThrough(t *testing.T, f Fence, dir string) (item.Listing, error) {
	return item.ReadListing(dir, func(key item.Key) (item.Answer, error) { return f.Whole(t.Context(), key) })
}

func assertFenced(t *testing.T, err error) {
	t.Helper()
	assert.ErrorContains(t, err, "was not mounted")
	assert.False(t, item.IsRefusal(err))
}

func TestStorageThatThePlannerLackedIsAnErrorAndNotEmpty(t *testing.T) {
	f := Fence{Items: rootWith("/proj", "/proj/other", "/proj/data"), inside: []string{"/proj/data"}}
	_, err := f.Entry(t.Context(), "/proj/other")
	require.NoError(t, err)
	for _, name := range []string{"/proj/data", "/proj/data/part"} {
		_, err = f.Entry(t.Context(), name)
		assertFenced(t, err)
	}
	_, err = listThrough(t, f, "/proj/data")
	assertFenced(t, err)
}

func TestOtherStorageIsServedIfTheRootHasItAndIsNeverMissing(t *testing.T) {
	top, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	for _, dir := range []string{"/scratch", "/far/data", "/plain"} {
		require.NoError(t, os.MkdirAll(top+dir, 0o755))
	}
	require.NoError(t, os.Symlink("far/data/lab", top+"/link"))
	require.NoError(t, os.Symlink("plain", top+"/near"))
	outside := []string{top + "/scratch", top + "/far/data"}
	f := Fence{Items: rootWith(top+"/scratch", top+"/scratch/input"), Outside: outside, own: withStorageAt(outside...)}

	_, err = f.Entry(t.Context(), top+"/scratch/input")
	require.NoError(t, err)
	for _, name := range []string{"/scratch/nope", "/fa", "/far/other", "/near"} {
		_, err = f.Entry(t.Context(), top+name)
		assert.ErrorIs(t, err, unix.ENOENT, name)
	}
	for _, name := range []string{"/far", "/far/data", "/link"} {
		_, err = f.Entry(t.Context(), top+name)
		assertFenced(t, err)
		assert.ErrorContains(t, err, `/far/data" was not mounted`)
	}

	names, err := listThrough(t, f, top)
	require.NoError(t, err)
	assert.Equal(t, item.Listing{
		{Name: "far", Ino: 1, Type: unix.DT_DIR}, {Name: "link", Ino: 1, Type: unix.DT_LNK}, {Name: "scratch", Ino: 1, Type: unix.DT_DIR},
	}, names)
	names, err = listThrough(t, f, top+"/scratch")
	require.NoError(t, err)
	assert.Equal(t, item.Listing{{Name: "input", Ino: 1, Type: unix.DT_DIR}}, names)
}

func TestARootWithAPartOfThisMachinesStorageDoesNotHideTheRest(t *testing.T) {
	f := Fence{Items: rootWith("/big/lab"), Outside: []string{"/big"}, own: withStorageAt("/big"), described: withStorageAt("/big/lab")}
	_, err := f.Entry(t.Context(), "/big/lab")
	require.NoError(t, err)
	_, err = f.Entry(t.Context(), "/big/lab/nope")
	assert.ErrorIs(t, err, unix.ENOENT)
	_, err = f.Entry(t.Context(), "/big/other")
	assertFenced(t, err)
	_, err = listThrough(t, f, "/big")
	assertFenced(t, err)

	f.Items = rootWith("/big", "/big/lab") // only the planner had less
	_, err = f.Entry(t.Context(), "/big/other")
	assert.ErrorIs(t, err, unix.ENOENT)
	_, err = listThrough(t, f, "/big")
	assert.NoError(t, err)
}

func TestARootsBareMountPointInOtherStorageIsNotTakenForEmpty(t *testing.T) {
	root, own := rootWith("/big", "/big/vol"), withStorageAt("/big", "/big/vol")
	f := Fence{Items: root, Outside: []string{"/big", "/big/vol"}, own: own}
	showAs := func(point string) error {
		root.entries["/big/vol"] = item.Entry{Mode: unix.S_IFDIR, Volume: own[point].volume(0)}
		_, err := f.Entry(t.Context(), "/big/vol")
		return err
	}
	assert.NoError(t, showAs("/big/vol"))
	assertFenced(t, showAs("/big"))
	own["/big/vol"].automatic = true // as a bind mount of itself, which shows just what it covers
	assert.NoError(t, showAs("/big"))
}

func TestAnAutomounterThatTheRootLacksInsideTheJobsStorageIsNotTakenForEmpty(t *testing.T) {
	infos := []*mountinfo.Info{
		{ID: 1, Parent: 1, Mountpoint: "/", FSType: "ext4"},
		{ID: 2, Parent: 1, Mountpoint: "/big", FSType: "lustre"},
		{ID: 3, Parent: 2, Mountpoint: "/big/idle", FSType: "autofs"},
		{ID: 4, Parent: 2, Mountpoint: "/big/used", FSType: "autofs"},
		{ID: 5, Parent: 4, Mountpoint: "/big/used", FSType: "lustre"},
	}
	root, own := rootWith("/big"), newMountTable(infos, nil)
	f := describe(newMountTable(infos[:2], nil), nil).fence(root, own)
	for _, point := range []string{"/big/idle", "/big/used"} {
		root.entries[point] = item.Entry{Mode: unix.S_IFDIR, Volume: own["/big"].volume(0)}
		_, err := f.Entry(t.Context(), point)
		assertFenced(t, err)

		root.entries[point] = waypoint(point) // a root that has it too
		_, err = f.Entry(t.Context(), point)
		assert.NoError(t, err)
	}
}
