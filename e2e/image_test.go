package e2e

import (
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// snapshotChecks are what plain disk may answer otherwise, but an image and FUSE may not.
var snapshotChecks = map[string]observer{
	"whole tree":    wholeTree,
	"xattrs":        eachPath(xattrs),
	"opens":         eachPath(opens),
	"calls on open": eachPath(callsOnOpen),
	"sectors":       directSectors,
	"writes":        func(_ *testing.T, top string) []string { return []string{fmt.Sprint(tryWrites(top))} },
}

func TestASavedSnapshotAnswersAlikeWithAndWithoutItsImage(t *testing.T) {
	needRoot(t)
	t.Parallel()
	if !mayUseImages(t) {
		t.Skip("images need root, EROFS and loop devices")
	}
	dir, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	disk := dir + "/tree"
	writeOddTree(t, disk)
	require.NoError(t, unix.Mknod(disk+"/char", unix.S_IFCHR|0o644, int(unix.Mkdev(1, 3))))
	require.NoError(t, unix.Mknod(disk+"/block", unix.S_IFBLK|0o600, int(unix.Mkdev(300, 70_000))))
	var flags []string
	save := func(tree string) {
		file := dir + "/" + filepath.Base(tree) + ".snap"
		treecache(t, "snapshot", "save", tree, "--out", file).ok(t)
		flags = append(flags, "--snapshot", file)
	}
	save(disk)
	// Two more snapshots lie inside the first: one replaces a directory, and one adds its own.
	require.NoError(t, os.MkdirAll(disk+"/later/sub", 0o755))
	save(disk + "/later")
	save(disk + "/sizes")
	top := startCluster(t, 1, flags...).prefix(0) + disk

	checks := maps.Clone(posixChecks)
	maps.Copy(checks, snapshotChecks)
	names, inImage := slices.Sorted(maps.Keys(checks)), map[string][]string{}
	require.True(t, isImage(t, top))
	for _, name := range names {
		t.Run(name+" in the image", func(t *testing.T) { inImage[name] = checks[name](t, top) })
	}
	require.NoError(t, unix.Unmount(top, unix.MNT_DETACH))
	require.False(t, isImage(t, top))
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			seen := checks[name](t, top)
			require.Len(t, seen, len(inImage[name]))
			for i := range seen {
				require.Equal(t, inImage[name][i], seen[i])
			}
		})
	}
	t.Run("only hard links share a number", func(t *testing.T) {
		assert.Equal(t, inodeGroups(t, disk), inodeGroups(t, top))
	})
}

// mayUseImages reports whether this process could mount EROFS on a loop device.
func mayUseImages(t *testing.T) bool {
	users, err := os.ReadFile("/proc/self/uid_map")
	require.NoError(t, err)
	config, err := unix.Fsopen("erofs", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return false
	}
	defer unix.Close(config)
	return strings.Contains(string(users), "4294967295") && unix.Access("/dev/loop-control", unix.W_OK) == nil
}

func isImage(t *testing.T, dir string) bool {
	var st unix.Statfs_t
	require.NoError(t, unix.Statfs(dir, &st))
	return st.Type == unix.EROFS_SUPER_MAGIC_V1
}

// wholeTree gives every listing in its own order, and all of every name's stat but the device.
func wholeTree(t *testing.T, dir string) (seen []string) {
	for _, e := range readDirents(t, openFD(t, dir)) {
		p := dir + "/" + e.name
		st := lstat(t, p)
		st.Dev = 0
		assert.Equal(t, st.Ino, e.ino, p)
		seen = append(seen, fmt.Sprintf("%q type %d %+v", p, e.kind, st))
		if e.kind == unix.DT_DIR && e.name != "." && e.name != ".." {
			seen = append(seen, wholeTree(t, p)...)
		}
	}
	return seen
}

// xattrs takes either way of saying "none" where docs/mount.md allows it.
func xattrs(t *testing.T, p string) string {
	buf := make([]byte, 100)
	if n, err := unix.Llistxattr(p, buf); err == nil {
		assert.Zero(t, n, p)
	} else {
		assert.ErrorIs(t, err, unix.ENOTSUP, p)
	}
	var seen []string
	for _, name := range []string{"user.a", "system.posix_acl_access", "system.posix_acl_default", "system.nfs4_acl", "lustre.lov"} {
		seen = append(seen, name+" "+outcome(unix.Lgetxattr(p, name, buf)))
	}
	for _, name := range []string{"security.capability", "trusted.a"} {
		_, err := unix.Lgetxattr(p, name, buf)
		assert.Contains(t, []error{unix.ENODATA, unix.ENOTSUP}, err, name)
	}
	return strings.Join(seen, ", ")
}

// openOddly opens whatever p is, with no wait for a FIFO's other end.
func openOddly(p string, flags int) (int, error) {
	return unix.Open(p, flags|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
}

func opens(t *testing.T, p string) string {
	ways := []int{unix.O_RDONLY, unix.O_WRONLY, unix.O_DIRECTORY, unix.O_NOATIME, unix.O_SYNC, unix.O_PATH}
	if lstat(t, p).Mode&unix.S_IFMT != unix.S_IFDIR { // see docs/mount.md
		ways = append(ways, unix.O_DIRECT)
	}
	var errs []error
	for _, flags := range ways {
		fd, err := openOddly(p, flags)
		if errs = append(errs, err); err == nil {
			_ = unix.Close(fd)
		}
	}
	for _, mode := range []uint32{unix.F_OK, unix.R_OK, unix.W_OK, unix.X_OK} {
		errs = append(errs, unix.Access(p, mode))
	}
	return fmt.Sprint(errs)
}

// directSectors reads with O_DIRECT in the smallest units that an image takes.
func directSectors(t *testing.T, top string) (seen []string) {
	fd, err := openOddly(top+"/plain", unix.O_DIRECT)
	require.NoError(t, err)
	defer unix.Close(fd)
	aligned, err := unix.Mmap(-1, 0, 8192, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(aligned)) }()
	for off := int64(0); off <= 10_240; off += 512 {
		for _, length := range []int{512, 4096, 8192 - 512} {
			n, err := unix.Pread(fd, aligned[:length], off)
			require.NoError(t, err, "%d bytes at %d", length, off)
			seen = append(seen, fmt.Sprint(off, n, sha256.Sum256(aligned[:n])))
		}
	}
	return seen
}

func callsOnOpen(t *testing.T, p string) string {
	fd, err := openOddly(p, unix.O_RDONLY)
	if err != nil {
		return outcome(nil, err)
	}
	defer unix.Close(fd)
	sink, err := unix.MemfdCreate("sink", unix.MFD_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(sink)
	seen := map[string]string{
		"fsync":           outcome(nil, unix.Fsync(fd)),
		"fdatasync":       outcome(nil, unix.Fdatasync(fd)),
		"syncfs":          outcome(nil, unix.Syncfs(fd)),
		"flock":           outcome(nil, unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB)),
		"fadvise":         outcome(nil, unix.Fadvise(fd, 0, 0, unix.FADV_SEQUENTIAL)),
		"fallocate":       outcome(nil, unix.Fallocate(fd, 0, 0, 1)),
		"write":           outcome(unix.Write(fd, []byte{1})),
		"read at the end": outcome(unix.Pread(fd, make([]byte, 10), lstat(t, p).Size)),
		"sendfile":        outcome(unix.Sendfile(sink, fd, new(int64), 100)),
		"copy_file_range": outcome(unix.CopyFileRange(fd, new(int64), sink, nil, 100, 0)),
		"lsattr":          outcome(unix.IoctlGetUint32(fd, unix.FS_IOC_GETFLAGS)),
	}
	for _, off := range []int64{-1, 0, 5000, 1 << 40} {
		for _, whence := range []int{io.SeekStart, io.SeekEnd, unix.SEEK_DATA, unix.SEEK_HOLE} {
			seen[fmt.Sprint("lseek ", off, whence)] = outcome(unix.Seek(fd, off, whence))
		}
	}
	return fmt.Sprint(seen)
}
