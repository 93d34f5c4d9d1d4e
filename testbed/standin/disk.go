package standin

import (
	"fmt"
	"io"
	"path"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sys/unix"
)

// maxPins is how many of the files last used are held by descriptor. Their handles
// survive a rename, as on NFS. Any other renamed file is stale until it is looked up.
const maxPins = 4096

const pinFlags = unix.O_PATH | unix.O_NOFOLLOW | unix.O_CLOEXEC

// A disk serves a real directory.
type disk struct {
	top     int // descriptor
	age     time.Duration
	restamp func(*fuse.Attr)

	mu    sync.Mutex  // guards all below, and each diskFile's place
	files []*diskFile // by handle, less topHandle
	known map[identity]*diskFile
	pins  *simplelru.LRU[*diskFile, int]
}

// An identity tells files apart. Hard links differ by path, so that fetches are
// counted by path. A directory has no path here, since the kernel allows it one node.
type identity struct {
	dev, ino uint64
	born     unix.StatxTimestamp
	path     string
}

type diskFile struct {
	disk   *disk
	number handle
	place  place
}

// A place is where a file was last found.
type place struct {
	parent *diskFile // nil for the top
	path   string
}

func openDisk(dir string, age time.Duration, restamp func(*fuse.Attr)) (*disk, error) {
	fd, err := unix.Open(dir, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("cannot serve %q: %w", dir, err)
	}
	d := &disk{top: fd, age: age, restamp: restamp, known: map[identity]*diskFile{}}
	d.files = []*diskFile{{disk: d, number: topHandle, place: place{path: "."}}}
	d.pins, err = simplelru.NewLRU(maxPins, func(_ *diskFile, fd int) { unix.Close(fd) })
	return d, err
}

func (d *disk) open(h handle) (file, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if h-topHandle >= handle(len(d.files)) {
		return nil, syscall.ESTALE
	}
	return d.files[h-topHandle], nil
}

func (d *disk) close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.pins.Purge()
	unix.Close(d.top)
}

// find pins whatever is called name in dir now. The caller holds d.mu.
func (d *disk) find(dir *diskFile, name string) (*diskFile, error) {
	dirFD, _, err := d.pinned(dir)
	if err != nil {
		return nil, err
	}
	fd, err := unix.Openat(dirFD, name, pinFlags, 0)
	if err != nil {
		return nil, err
	}
	var st unix.Statx_t
	if err := unix.Statx(fd, "", unix.AT_EMPTY_PATH, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &st); err != nil {
		unix.Close(fd)
		return nil, err
	}
	at := place{dir, path.Join(dir.place.path, name)}
	id := identity{unix.Mkdev(st.Dev_major, st.Dev_minor), st.Ino, st.Btime, at.path}
	if st.Mode&unix.S_IFMT == unix.S_IFDIR {
		id.path = ""
	}
	f := d.known[id]
	if f == nil {
		f = &diskFile{disk: d, number: topHandle + handle(len(d.files))}
		d.files, d.known[id] = append(d.files, f), f
	}
	f.place = at
	d.pins.Remove(f)
	d.pins.Add(f, fd)
	return f, nil
}

// pinned returns f's attributes and a descriptor that is good until the next
// find, unless f has been deleted. The caller holds d.mu.
func (d *disk) pinned(f *diskFile) (fd int, st syscall.Stat_t, err error) {
	fd = d.top
	if f.number != topHandle {
		if !d.pins.Contains(f) {
			if found, _ := d.find(f.place.parent, path.Base(f.place.path)); found != f {
				return -1, st, syscall.ESTALE
			}
		}
		fd, _ = d.pins.Get(f)
	}
	if err = syscall.Fstat(fd, &st); err == nil && st.Nlink == 0 {
		err = syscall.ESTALE
	}
	return fd, st, err
}

// use calls do with f's descriptor and attributes.
func (f *diskFile) use(do func(fd int, st *syscall.Stat_t) error) error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	fd, st, err := f.disk.pinned(f)
	if err != nil {
		return err
	}
	return do(fd, &st)
}

func (f *diskFile) handle() handle { return f.number }

func (f *diskFile) path() string {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	return f.place.path
}

func (f *diskFile) stat() (a fuse.Attr, err error) {
	err = f.use(func(_ int, st *syscall.Stat_t) error { a.FromStat(st); return nil })
	a.Ctime -= uint64(f.disk.age / time.Second)
	if f.disk.restamp != nil {
		f.disk.restamp(&a)
	}
	return a, err
}

// Image gives everything one time, as an image does that is built reproducibly.
func Image(a *fuse.Attr) { a.SetTimes(&SeededTime, &SeededTime, &SeededTime) }

// Union stamps no change of a directory, as a union does where it is made in a lower layer.
func Union(a *fuse.Attr) {
	if top := SeededTime.Add(time.Millisecond); a.IsDir() {
		a.SetTimes(&top, &top, &top)
		a.Size, a.Nlink = 4096, 1
	}
}

func (f *diskFile) lookup(name string) (file, error) {
	if name == "." || name == ".." || strings.Contains(name, "/") {
		return nil, syscall.EINVAL
	}
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	return f.disk.find(f, name)
}

func (f *diskFile) readlink() (target string, err error) {
	err = f.use(func(fd int, _ *syscall.Stat_t) error {
		buf := make([]byte, unix.PathMax)
		n, err := unix.Readlinkat(fd, "", buf)
		target = string(buf[:max(n, 0)])
		return err
	})
	return target, err
}

// reopen opens the file for reading.
func (f *diskFile) reopen() (readable int, err error) {
	err = f.use(func(fd int, _ *syscall.Stat_t) (err error) {
		readable, err = unix.Open("/proc/self/fd/"+strconv.Itoa(fd), unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		return err
	})
	return readable, err
}

func (f *diskFile) ReadAt(p []byte, off int64) (int, error) {
	fd, err := f.reopen()
	if err != nil {
		return 0, err
	}
	defer unix.Close(fd)
	n, err := unix.Pread(fd, p, off)
	return max(n, 0), err
}

func (f *diskFile) page(cookie int64, limit int) (names []dirent, next int64, err error) {
	fd, err := f.reopen()
	if err != nil {
		return nil, 0, err
	}
	defer unix.Close(fd)
	if _, err := unix.Seek(fd, cookie, io.SeekStart); err != nil {
		return nil, 0, err
	}
	buf := make([]byte, 8<<10)
	for {
		n, err := unix.Getdents(fd, buf)
		if n <= 0 {
			return names, 0, err
		}
		for rest := buf[:n]; len(rest) > 0; {
			var e fuse.DirEntry
			rest = rest[e.Parse(rest):]
			if e.Name == "." || e.Name == ".." {
				continue
			}
			if len(names) == limit {
				return names, next, nil
			}
			names, next = append(names, dirent{[]byte(e.Name), e.Ino, e.Mode}), int64(e.Off)
		}
	}
}
