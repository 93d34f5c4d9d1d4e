package software

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/storage"
)

// lagging is storage whose clock is five minutes behind.
type lagging struct{ fuse.RawFileSystem }

func lag(a *fuse.Attr) { a.Ctime, a.Mtime = a.Ctime-300, a.Mtime-300 }

func (l lagging) Lookup(cancel <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	defer lag(&out.Attr)
	return l.RawFileSystem.Lookup(cancel, in, name, out)
}

func (l lagging) GetAttr(cancel <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	defer lag(&out.Attr)
	return l.RawFileSystem.GetAttr(cancel, in, out)
}

func (lagging) Create(<-chan struct{}, *fuse.CreateIn, string, *fuse.CreateOut) fuse.Status {
	return fuse.EACCES
}

func TestAChangedFileIsNamedWhereStoragesClockLags(t *testing.T) {
	disk, top := t.TempDir(), t.TempDir()
	loopback, err := fs.NewLoopbackRoot(disk)
	require.NoError(t, err)
	server, err := fuse.NewServer(lagging{fs.NewNodeFS(loopback, &fs.Options{})}, top, &fuse.MountOptions{DirectMount: true, DisableReadDirPlus: true})
	require.NoError(t, err)
	go server.Serve()
	require.NoError(t, server.WaitMount())
	defer func() { assert.NoError(t, server.Unmount()) }()

	for _, name := range []string{"/kept", "/edited"} {
		require.NoError(t, os.WriteFile(disk+name, nil, 0o644))
	}
	found := Found{spec: new(job.Spec), Named: []string{top}}
	found.spec.Instant, found.spec.Pinned = storage.Take([]string{top}, storage.Config{})
	require.NoError(t, os.WriteFile(disk+"/edited", []byte("new"), 0o644))
	assert.Equal(t, []string{top + "/edited"}, found.Changed([]item.Key{item.EntryOf(top + "/kept"), item.EntryOf(top + "/edited")}))
}

func TestOneFileStandsForAnInstalledPackage(t *testing.T) {
	top := t.TempDir()
	found := Found{spec: &job.Spec{Environments: []job.Environment{{Real: top + "/env"}}, SavedDirs: []string{top + "/saved"}}, Named: []string{top}}
	found.spec.Instant, found.spec.Pinned = storage.Take([]string{top}, storage.Config{})
	const site = "/env/lib/python3/site-packages/"
	var fetched []item.Key
	for _, name := range []string{"/lib/a.py", "/lib/b.py", "/env/lib/a.so", "/env/lib/b.so", site + "p/a.py", site + "p/q/b.py", site + "r/a.py", "/saved/a"} {
		dir := filepath.Dir(top + name)
		require.NoError(t, os.MkdirAll(dir, 0o755))
		require.NoError(t, os.WriteFile(top+name, nil, 0o644))
		fetched = append(fetched, item.EntryOf(dir), item.ListingOf(dir, 0), item.EntryOf(top+name))
	}
	assert.Equal(t, []string{top + "/lib/a.py", top + "/lib/b.py", top + "/env/lib/a.so", top + site + "p/a.py", top + site + "r/a.py"}, found.Changed(fetched))
}
