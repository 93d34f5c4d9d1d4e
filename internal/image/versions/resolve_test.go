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

	for look := int64(1); link.failsIn.Load() <= 0; look++ {
		link.failsIn.Store(look)
		got, err := Resolve(top + "/snap")
		require.NoError(t, err, "look %d", look)
		assert.Equal(t, version, got)
	}
}
