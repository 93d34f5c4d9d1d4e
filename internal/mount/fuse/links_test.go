package fuse

import (
	"context"
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/sys/procfs"
	"kestrel.example/treecache/internal/view"
)

// A branch is a node of a made-up tree. A name that it lacks gives err.
type branch struct {
	view.Node
	entry    item.Entry
	children map[string]branch
	err      error
}

func (b branch) Entry() item.Entry { return b.entry }

func (b branch) Lookup(_ context.Context, name string) (view.Node, error) {
	if child, ok := b.children[name]; ok {
		return child, nil
	}
	return nil, b.err
}

func TestALinkWhoseTargetFailsLeadsToStorageOnlyIfThatMayBeSource(t *testing.T) {
	stale, other := &item.Refusal{Errno: syscall.ESTALE}, user+1
	for name, c := range map[string]struct {
		err         error
		owner, mode uint32
		named       []string
		want        syscall.Errno // or 0 for a link to storage
	}{
		"a centre's package has changed":    {stale, other, 0o755, nil, syscall.ESTALE},
		"and lay in a sticky directory":     {stale, other, 0o1777, nil, syscall.ESTALE},
		"the user's source has changed":     {stale, user, 0o755, nil, 0},
		"and is to be cached":               {stale, user, 0o755, []string{"/store"}, syscall.ESTALE},
		"a fault":                           {errors.New("no answer"), user, 0o755, nil, syscall.EIO},
		"it is missing, and may come later": {item.ErrMissing, other, 0o755, nil, 0},
	} {
		dir := item.Entry{Mode: syscall.S_IFDIR | 0o755, UID: other}
		link := branch{entry: item.Entry{Mode: syscall.S_IFLNK | 0o777, Target: "/store/code", Shared: true}}
		fs := fileSystemOf(branch{entry: dir, children: map[string]branch{
			"site-packages": {entry: dir, children: map[string]branch{"code": link}},
			"store":         {entry: item.Entry{Mode: syscall.S_IFDIR | c.mode, UID: c.owner}, err: c.err},
		}})
		fs.Environments, fs.Named = []string{"/site-packages"}, c.named
		packages, _ := lookup(fs, "site-packages")
		var out fuse.EntryOut
		require.Equal(t, fuse.Status(c.want), fs.Lookup(nil, &fuse.InHeader{NodeId: packages.NodeId}, "code", &out), name)
		if c.want == 0 {
			target, _ := fs.Readlink(nil, &fuse.InHeader{NodeId: out.NodeId})
			assert.Equal(t, "/store/code", string(target), name)
		}
	}
}

// Otherwise every node would ask storage for the missing path.
func TestALinkToWhatIsMissingInACachedDirectoryStaysInTheCache(t *testing.T) {
	dir := item.Entry{Mode: syscall.S_IFDIR | 0o755, UID: user}
	link := branch{entry: item.Entry{Mode: syscall.S_IFLNK | 0o777, Target: "libx.so.1"}}
	fs := fileSystemOf(branch{entry: dir, children: map[string]branch{
		"site-packages": {entry: dir, children: map[string]branch{"libx.so": link}, err: item.ErrMissing},
	}})
	fs.Environments, fs.Named = []string{"/site-packages"}, []string{"/site-packages"}
	packages, _ := lookup(fs, "site-packages")
	var out fuse.EntryOut
	require.Equal(t, fuse.OK, fs.Lookup(nil, &fuse.InHeader{NodeId: packages.NodeId}, "libx.so", &out))
	target, _ := fs.Readlink(nil, &fuse.InHeader{NodeId: out.NodeId})
	assert.Equal(t, "libx.so.1", string(target))
}

// The caller here has no table of mounts, so its hidden call may have come any way.
func TestALinkInPlaceStaysInTheCacheForACallThatCameByThePrefix(t *testing.T) {
	link := branch{entry: item.Entry{Mode: syscall.S_IFLNK | 0o777, Target: "/raw/f", Shared: true}}
	for _, prefix := range []string{"/prefix", job.SitePrefix} {
		fs := fileSystemOf(branch{entry: item.Entry{Mode: syscall.S_IFDIR}, children: map[string]branch{"f": link}})
		fs.Dir, fs.InPlace = prefix, []string{"/"}
		for asked, want := range map[string]string{"/f": "/raw/f", "": prefix + "/raw/f", prefix + "/f": prefix + "/raw/f"} {
			fs.awaitCall = func(procfs.Thread, time.Duration) (procfs.PathCall, error) { return procfs.PathCall{Path: asked}, nil }
			out, _ := lookup(fs, "f")
			target, _ := fs.Readlink(nil, &fuse.InHeader{NodeId: out.NodeId})
			assert.Equal(t, want, string(target))
			assert.Zero(t, out.EntryValid)
		}
	}
}

func TestOfACallsTwoPathsALinkGoesByTheOneThatNamesIt(t *testing.T) {
	link := branch{entry: item.Entry{Mode: syscall.S_IFLNK | 0o777, Target: "/raw", Shared: true}}
	fs := fileSystemOf(branch{entry: item.Entry{Mode: syscall.S_IFDIR}, children: map[string]branch{"out": link}})
	fs.Dir, fs.InPlace = "/prefix", []string{"/"}
	for call, want := range map[procfs.PathCall]string{
		{Path: "/prefix/a", NewPath: "/out/a"}:   "/raw",
		{Path: "/a", NewPath: "/prefix/out/a"}:   "/prefix/raw",
		{Path: "/prefix/alias/a", NewPath: "/a"}: "/prefix/raw",
	} {
		fs.awaitCall = func(procfs.Thread, time.Duration) (procfs.PathCall, error) { return call, nil }
		out, _ := lookup(fs, "out")
		target, _ := fs.Readlink(nil, &fuse.InHeader{NodeId: out.NodeId})
		assert.Equal(t, want, string(target), call)
	}
}

func TestALinkInPlaceStaysInTheCacheForACallThatASymlinkLedToThePrefix(t *testing.T) {
	local := t.TempDir()
	link := branch{entry: item.Entry{Mode: syscall.S_IFLNK | 0o777, Target: "/raw/f", Shared: true}}
	dir := item.Entry{Mode: syscall.S_IFDIR | 0o755}
	fs := fileSystemOf(branch{entry: dir, children: map[string]branch{"tree": {entry: dir, children: map[string]branch{"f": link}}}})
	fs.Dir, fs.InPlace = local+"/mnt", []string{"/tree"}
	require.NoError(t, errors.Join(os.Symlink(fs.Dir+"/tree", local+"/cached"), os.Symlink("/tree", local+"/plain")))
	tree, _ := lookup(fs, "tree")
	for asked, want := range map[string]string{"/cached/f": fs.Dir + "/raw/f", "/plain/f": "/raw/f"} {
		fs.awaitCall = func(procfs.Thread, time.Duration) (procfs.PathCall, error) {
			return procfs.PathCall{Path: local + asked}, nil
		}
		var out fuse.EntryOut
		require.Equal(t, fuse.OK, fs.Lookup(nil, &fuse.InHeader{NodeId: tree.NodeId}, "f", &out))
		target, _ := fs.Readlink(nil, &fuse.InHeader{NodeId: out.NodeId})
		assert.Equal(t, want, string(target), asked)
	}
}

func TestALinkForAHiddenCallClimbsJustToTheTop(t *testing.T) {
	link := branch{entry: item.Entry{Mode: syscall.S_IFLNK | 0o777, Target: "/raw/f", Shared: true}}
	for dir, want := range map[string]string{"/": "raw/f", "/a": "../raw/f", "/a/b": "../../raw/f"} {
		assert.Equal(t, want, byEitherWay(dir, link).Entry().Target)
	}
}
