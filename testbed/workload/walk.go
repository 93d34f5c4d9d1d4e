package workload

import (
	"errors"
	"fmt"
	"path"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// isDir stands for a directory among sizes.
const isDir = -1

// walk lists every directory and stats every entry, and holds both against the tree.
func (r *rank) walk() {
	subdirs := map[string][]string{}
	for _, dir := range r.tree.Dirs[1:] {
		subdirs[path.Dir(dir)] = append(subdirs[path.Dir(dir)], path.Base(dir))
	}
	next := 0
	for _, dir := range r.tree.Dirs {
		sizes := map[string]int64{}
		for _, name := range subdirs[dir] {
			sizes[name] = isDir
		}
		for ; next < r.tree.Files; next++ {
			f := r.tree.File(next)
			if path.Dir(f.Path) != dir {
				break
			}
			sizes[path.Base(f.Path)] = f.Size
		}
		if err := r.list(dir, sizes); err != nil {
			r.failed(dir, err)
		}
	}
}

// list checks that dir holds just the entries in sizes, which it uses up.
func (r *rank) list(dir string, sizes map[string]int64) error {
	fd, err := r.open(dir)
	if err != nil {
		return err
	}
	defer r.close(fd)
	for {
		n, err := r.call(unix.SYS_GETDENTS64, fd, unsafe.Pointer(&r.buffer[0]), bufferSize, 0)
		if err != nil {
			return err
		}
		if n == 0 {
			break
		}
		_, _, names := unix.ParseDirent(r.buffer[:n], -1, nil)
		for _, name := range names {
			if size, ok := sizes[name]; ok {
				r.stat(fd, dir, name, size)
			} else {
				r.wrong(path.Join(dir, name), errors.New("should not be listed"))
			}
			delete(sizes, name)
		}
	}
	for name := range sizes {
		r.wrong(path.Join(dir, name), errors.New("is not listed"))
	}
	return nil
}

func (r *rank) stat(fd int, dir, name string, want int64) {
	var st unix.Stat_t
	start := time.Now()
	err := unix.Fstatat(fd, name, &st, unix.AT_SYMLINK_NOFOLLOW)
	r.timed(start)
	if st.Mode&unix.S_IFMT == unix.S_IFDIR {
		st.Size = isDir
	}
	if err != nil {
		r.failed(path.Join(dir, name), err)
	} else if st.Size != want {
		r.wrong(path.Join(dir, name), fmt.Errorf("has size %d, not %d", st.Size, want))
	}
}
