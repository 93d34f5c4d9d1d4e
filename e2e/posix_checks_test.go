package e2e

import (
	"bytes"
	"crypto/sha256"
	endian "encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// An observer looks at the odd tree under top and says what it saw, which must
// be the same through the cache as on plain disk.
type observer func(t *testing.T, top string) (seen []string)

var posixChecks = map[string]observer{
	"attributes":   eachPath(attributes),
	"contents":     eachPath(content),
	"link targets": eachPath(func(_ *testing.T, p string) string { return outcome(os.Readlink(p)) }),
	"listings":     eachPath(listing),
	"access":       eachPath(func(_ *testing.T, p string) string { return outcome(nil, unix.Access(p, unix.R_OK|unix.X_OK)) }),
	"inode groups": inodeGroups,
	"bad paths":    badPaths,
	"crowd":        crowd,
	"random reads": randomReads,
	"direct reads": directRead,
	"mmap":         mappings,
	"exec":         programs,
	"locks":        locks,
	"ioctl":        terminalIoctl,
}

// outcome puts a call's result in words that hold no path.
func outcome(v any, err error) string {
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return errno.Error()
	}
	return fmt.Sprint(v, err)
}

// eachPath observes every path but those in the crowd and the absolute link.
func eachPath(look func(t *testing.T, p string) string) observer {
	return func(t *testing.T, top string) (seen []string) {
		require.NoError(t, filepath.WalkDir(top, func(p string, _ fs.DirEntry, err error) error {
			name := strings.TrimPrefix(p, top)
			if name == "/crowd" || name == "/absolute" {
				return fs.SkipDir
			}
			seen = append(seen, fmt.Sprintf("%q: %s", name, look(t, p)))
			return err
		}))
		return seen
	}
}

func lstat(t *testing.T, p string) (st unix.Stat_t) {
	t.Helper()
	require.NoError(t, unix.Lstat(p, &st), p)
	return st
}

func attributes(t *testing.T, p string) string {
	st := lstat(t, p)
	if st.Mode&unix.S_IFMT == unix.S_IFDIR {
		st.Size = 0
	}
	return fmt.Sprintf("mode %o links %d owner %d:%d size %d mtime %v", st.Mode, st.Nlink, st.Uid, st.Gid, st.Size, st.Mtim)
}

// bookkeeping is what differs between file systems that hold the same tree.
func bookkeeping(t *testing.T, p string) string {
	st := lstat(t, p)
	seen := fmt.Sprintf("size %d blocks %d ctime %v", st.Size, st.Blocks, st.Ctim)
	if filepath.Base(p) == "plain" {
		seen += " fsync " + outcome(nil, unix.Fsync(openFD(t, p)))
	}
	return seen
}

func directRead(t *testing.T, top string) []string {
	fd, err := unix.Open(top+"/plain", unix.O_RDONLY|unix.O_DIRECT|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(fd)
	page, err := unix.Mmap(-1, 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(page)) }()
	n, err := unix.Read(fd, page)
	require.NoError(t, err)
	return []string{string(page[:n])}
}

func content(t *testing.T, p string) string {
	if lstat(t, p).Mode&unix.S_IFMT == unix.S_IFIFO || filepath.Base(p) == "own" {
		return "varies"
	}
	data, err := os.ReadFile(p)
	return outcome(sha256.Sum256(data), err)
}

type dirent struct {
	name string
	ino  uint64
	kind uint8
}

// readDirents reads the rest of a directory in small pieces, dots included.
func readDirents(t *testing.T, fd int) (all []dirent) {
	buf := make([]byte, 2048)
	for {
		n, err := unix.Getdents(fd, buf)
		require.NoError(t, err)
		if n == 0 {
			return all
		}
		for b := buf[:n]; len(b) > 0; b = b[endian.NativeEndian.Uint16(b[16:]):] {
			name, _, _ := bytes.Cut(b[19:], []byte{0})
			all = append(all, dirent{string(name), endian.NativeEndian.Uint64(b), b[18]})
		}
	}
}

func openFD(t *testing.T, p string) int {
	t.Helper()
	fd, err := unix.Open(p, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	require.NoError(t, err, p)
	t.Cleanup(func() { _ = unix.Close(fd) })
	return fd
}

func listing(t *testing.T, p string) string {
	if lstat(t, p).Mode&unix.S_IFMT != unix.S_IFDIR {
		return ""
	}
	fd := openFD(t, p)
	entries := readDirents(t, fd)
	_, err := unix.Seek(fd, 0, io.SeekStart)
	require.NoError(t, err)
	assert.Equal(t, entries, readDirents(t, fd), "after a rewind of %q", p)

	var names []string
	for _, e := range entries {
		// Where a path crosses into another file system, the two numbers differ on any mount.
		if st := lstat(t, p+"/"+e.name); st.Dev == lstat(t, p).Dev && (e.name != ".." || filepath.Base(p) != "tree") {
			assert.Equal(t, st.Ino, e.ino, "d_ino of %q in %q", e.name, p)
		}
		names = append(names, fmt.Sprintf("%q %d", e.name, e.kind))
	}
	slices.Sort(names)
	return strings.Join(names, ", ")
}

// inodeGroups numbers inodes in the order in which they are first met.
func inodeGroups(t *testing.T, top string) []string {
	groups := map[[2]uint64]int{}
	return eachPath(func(t *testing.T, p string) string {
		st := lstat(t, p)
		id := [2]uint64{st.Dev, st.Ino}
		if groups[id] == 0 {
			groups[id] = len(groups) + 1
		}
		return fmt.Sprint(groups[id])
	})(t, top)
}

func badPaths(_ *testing.T, top string) (seen []string) {
	for _, name := range []string{
		"nothing", "nothing/below", "empty/nothing", "PLAIN", "plain/", "plain/below", "names/\xff", "crowd/nothing",
		"links/dangling", "links/self", "links/ping/below", "links/dir/../a", "links/dir/../plain",
		strings.Repeat("n", unix.NAME_MAX), strings.Repeat("n", unix.NAME_MAX+1),
	} {
		for range 2 { // the second answer comes from the kernel's cache
			_, err := os.Stat(top + "/" + name)
			seen = append(seen, name+": "+outcome(nil, err))
		}
	}
	return seen
}

func crowd(t *testing.T, top string) (seen []string) {
	var names []string
	for _, e := range readDirents(t, openFD(t, top+"/crowd")) {
		names = append(names, e.name)
	}
	slices.Sort(names)
	require.Len(t, slices.Compact(names), crowdSize+2)
	for i := 0; i < crowdSize; i += 997 {
		p := fmt.Sprint(top, "/crowd/", i)
		seen = append(seen, attributes(t, p), content(t, p))
	}
	return append(seen, fmt.Sprint(sha256.Sum256([]byte(strings.Join(names, "/")))))
}

func randomReads(t *testing.T, top string) (seen []string) {
	fd, random := openFD(t, top+"/big"), rand.New(rand.NewPCG(1, 2))
	for range 100 {
		buf := make([]byte, 1+random.IntN(1<<random.IntN(22)))
		n, err := unix.Pread(fd, buf, random.Int64N(6<<20))
		require.NoError(t, err)
		seen = append(seen, fmt.Sprint(n, sha256.Sum256(buf[:n])))
	}
	return append(seen, outcome(unix.Seek(fd, -1, io.SeekEnd)))
}

func mappings(t *testing.T, top string) (seen []string) {
	for _, name := range []string{"plain", "big", "sparse"} {
		p := top + "/" + name
		wholePages := (int(lstat(t, p).Size) + 4095) &^ 4095
		for flags, prot := range map[int]int{unix.MAP_SHARED: unix.PROT_READ, unix.MAP_PRIVATE: unix.PROT_READ | unix.PROT_WRITE} {
			data, err := unix.Mmap(openFD(t, p), 0, wholePages, prot, flags)
			require.NoError(t, err)
			seen = append(seen, fmt.Sprint(name, flags, sha256.Sum256(data)))
			if flags == unix.MAP_PRIVATE {
				data[0]++
			}
			require.NoError(t, unix.Munmap(data))
		}
		seen = append(seen, content(t, p))
	}
	slices.Sort(seen)
	return seen
}

func programs(_ *testing.T, top string) (seen []string) {
	// These programs need only treecache's mount and the disk, so none waits for the lock.
	mounting.RLock()
	defer mounting.RUnlock()
	for _, name := range []string{"bin/echo", "bin/script", "plain"} {
		out, err := exec.Command(top+"/"+name, "hello").Output()
		seen = append(seen, outcome(string(out), err))
	}
	pwd := exec.Command("/bin/pwd", "-P")
	pwd.Dir = top + "/links/dir"
	out, err := pwd.Output()
	return append(seen, outcome(strings.TrimPrefix(string(out), top), err))
}

// locks takes locks through two names of one file.
func locks(t *testing.T, top string) []string {
	a, b := openFD(t, top+"/hard/a"), openFD(t, top+"/hard/sub/c")
	asked := unix.Flock_t{Type: unix.F_WRLCK}
	errs := []error{
		unix.Flock(a, unix.LOCK_SH),
		unix.Flock(b, unix.LOCK_SH|unix.LOCK_NB),
		unix.Flock(b, unix.LOCK_UN),
		unix.FcntlFlock(uintptr(a), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}),
		unix.FcntlFlock(uintptr(b), unix.F_OFD_GETLK, &asked),
		unix.FcntlFlock(uintptr(a), unix.F_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}),
	}
	return []string{fmt.Sprint(errs), fmt.Sprint(asked.Type)}
}

func terminalIoctl(t *testing.T, top string) []string {
	_, err := unix.IoctlGetTermios(openFD(t, top+"/plain"), unix.TCGETS)
	return []string{outcome(nil, err)}
}
