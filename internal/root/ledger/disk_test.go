package ledger

import (
	"bytes"
	"io/fs"
	"syscall"
)

// A memDisk is a disk in memory that can be made to fail.
type memDisk struct {
	files    map[string]*memFile
	full     bool // writes past a file's room stop half way
	readOnly bool // nothing can be changed, or even removed
}

type memFile struct {
	disk *memDisk
	data []byte
	room int64
}

func newMemDisk() *memDisk { return &memDisk{files: map[string]*memFile{}} }

func (d *memDisk) clone() *memDisk {
	c := newMemDisk()
	for name, f := range d.files {
		c.files[name] = &memFile{c, bytes.Clone(f.data), f.room}
	}
	return c
}

func (d *memDisk) open(name string) (file, error) {
	if f, ok := d.files[name]; ok {
		return f, nil
	}
	return nil, fs.ErrNotExist
}

func (d *memDisk) create(name string, room int64) (file, error) {
	if d.readOnly {
		return nil, syscall.EROFS
	}
	if d.full && room > 0 {
		return nil, syscall.ENOSPC
	}
	d.files[name] = &memFile{disk: d, room: room}
	return d.files[name], nil
}

func (d *memDisk) rename(from, to string) error {
	d.files[to] = d.files[from]
	return d.remove(from)
}

func (d *memDisk) remove(name string) error {
	if d.readOnly {
		return syscall.EROFS
	}
	delete(d.files, name)
	return nil
}

func (f *memFile) ReadAt(p []byte, offset int64) (int, error) {
	return bytes.NewReader(f.data).ReadAt(p, offset)
}

func (f *memFile) WriteAt(p []byte, offset int64) (n int, err error) {
	if f.disk.readOnly {
		return 0, syscall.EROFS
	}
	if f.disk.full && offset+int64(len(p)) > f.room {
		p, err = p[:len(p)/2], syscall.ENOSPC
	}
	f.data = append(f.data, make([]byte, max(0, int(offset)+len(p)-len(f.data)))...)
	return copy(f.data[offset:], p), err
}

func (f *memFile) Close() error { return nil }
