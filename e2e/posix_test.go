package e2e

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestFilesBehaveAsOnPlainDisk(t *testing.T) {
	t.Parallel()
	dir, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	disk, snapshot := dir+"/tree", dir+"/tree.snap"
	writeOddTree(t, disk)

	t.Run("live", func(t *testing.T) {
		// With no path named, this job would list ahead in its siblings, and add to other tests' counts.
		prefix := startCluster(t, 2, "--path", disk).prefix(1)
		compareWithDisk(t, prefix, disk)
	})
	t.Run("saved", func(t *testing.T) {
		treecache(t, "snapshot", "save", disk, "--out", snapshot).ok(t)
		prefix := startCluster(t, 2, "--snapshot", snapshot).prefix(1)
		compareWithDisk(t, prefix, disk)
	})
}

// compareWithDisk runs every check on the odd tree at disk, as seen through prefix.
func compareWithDisk(t *testing.T, prefix, disk string) {
	top := prefix + disk
	for _, name := range slices.Sorted(maps.Keys(posixChecks)) {
		var want []string
		t.Run(name+" on disk", func(t *testing.T) { want = posixChecks[name](t, disk) })
		t.Run(name, func(t *testing.T) { assert.Equal(t, want, posixChecks[name](t, top)) })
	}
	t.Run("bookkeeping", func(t *testing.T) {
		assert.Equal(t, eachPath(bookkeeping)(t, disk), eachPath(bookkeeping)(t, top))
	})
	t.Run("listxattr", func(t *testing.T) {
		size, err := unix.Listxattr(top+"/plain", nil)
		assert.NoError(t, err)
		assert.Zero(t, size)
	})
	t.Run("writes are refused", func(t *testing.T) {
		for name, err := range tryWrites(top) {
			assert.ErrorIs(t, err, unix.EROFS, name)
		}
	})
	t.Run("an exclusive lock is refused", func(t *testing.T) {
		fd := openFD(t, top+"/plain")
		assert.ErrorIs(t, unix.Flock(fd, unix.LOCK_EX), unix.EROFS)
		assert.ErrorIs(t, unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB), unix.EROFS)
		assert.ErrorIs(t, unix.FcntlFlock(uintptr(fd), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}), unix.EBADF)
	})
	t.Run("an absolute link stays inside", func(t *testing.T) {
		target, err := os.Readlink(top + "/absolute/link")
		require.NoError(t, err)
		assert.Equal(t, top+"/plain", target)
		assert.EqualValues(t, len(target), lstat(t, top+"/absolute/link").Size)
	})
	t.Run("statfs", func(t *testing.T) {
		var st unix.Statfs_t
		require.NoError(t, unix.Statfs(top, &st))
		assert.EqualValues(t, unix.NAME_MAX, st.Namelen)
		assert.NotZero(t, st.Blocks)
		assert.NotZero(t, st.Flags&unix.ST_RDONLY)
	})
}

// tryWrites tries every kind of change, and returns each one's error.
func tryWrites(top string) map[string]error {
	open := func(p string, flags int) error {
		fd, err := unix.Open(p, flags|unix.O_CLOEXEC, 0o644)
		if err == nil {
			_ = unix.Close(fd)
		}
		return err
	}
	file, fresh := top+"/plain", top+"/fresh"
	return map[string]error{
		"open to write":    open(file, unix.O_WRONLY),
		"open to update":   open(file, unix.O_RDWR),
		"open to truncate": open(file, unix.O_RDONLY|unix.O_TRUNC),
		"create":           open(fresh, unix.O_WRONLY|unix.O_CREAT),
		"create unnamed":   open(top, unix.O_WRONLY|unix.O_TMPFILE),
		"access":           unix.Access(file, unix.W_OK),
		"truncate":         unix.Truncate(file, 0),
		"chmod":            unix.Chmod(file, 0o600),
		"chown":            unix.Chown(file, os.Getuid(), os.Getgid()),
		"utimes":           unix.Utimes(file, nil),
		"setxattr":         unix.Setxattr(file, "user.a", nil, 0),
		"removexattr":      unix.Removexattr(file, "user.a"),
		"unlink":           unix.Unlink(file),
		"rename":           unix.Rename(file, fresh),
		"link":             unix.Link(file, fresh),
		"symlink":          unix.Symlink("plain", fresh),
		"mkfifo":           unix.Mkfifo(fresh, 0o644),
		"mkdir":            unix.Mkdir(fresh, 0o755),
		"rmdir":            unix.Rmdir(top + "/empty"),
	}
}
