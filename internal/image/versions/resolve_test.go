package versions

import (
	"context"
	"os"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/job"
)

// A flickeringLink fails one read, when failsIn reaches 0.
type flickeringLink struct {
	fs.MemSymlink
	failsIn atomic.Int64
}

func (l *flickeringLink) Readlink(ctx context.Context) ([]byte, syscall.Errno) {
	if l.failsIn.Add(-1) == 0 {
		return nil, syscall.ENOENT
	}
	return l.MemSymlink.Readlink(ctx)
}

func TestALinkThatIsBeingReplacedIsFoundWhicheverLookFails(t *testing.T) {
	top, version := t.TempDir(), t.TempDir()+"/version"
	require.NoError(t, os.WriteFile(version, nil, 0o600))
	root, link := new(fs.Inode), &flickeringLink{MemSymlink: fs.MemSymlink{Data: []byte(version)}}
	server, err := fs.Mount(top, root, &fs.Options{MountOptions: fuse.MountOptions{DirectMount: true}, UID: uint32(os.Geteuid())})
	require.NoError(t, err)
	defer func() { assert.NoError(t, server.Unmount()) }()
	root.AddChild("snap", root.NewPersistentInode(t.Context(), link, fs.StableAttr{Mode: syscall.S_IFLNK}), false)

	asked := job.Spec{
		Snapshots: []string{top + "/snap"}, Nodes: make([]job.Address, 1), FanOut: job.DefaultFanOut, MostTrees: job.DefaultTrees,
		StorageCalls: job.DefaultStorageCalls, MaxFetches: job.DefaultMaxFetches, Skew: job.DefaultSkew, Deadline: job.DefaultDeadline,
	}
	for look := int64(1); link.failsIn.Load() <= 0; look++ {
		link.failsIn.Store(look)
		spec, err := job.Plan(asked, nil, nil, func(file string) (string, string, error) {
			found, err := Resolve(file)
			return found, "/saved", err
		})
		require.NoError(t, err, "look %d", look)
		assert.Equal(t, []string{version}, spec.Snapshots)
	}
}
