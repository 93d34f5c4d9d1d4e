package save

import (
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/item"
)

// findHoles divides the file e at name into runs of whole chunks: holes, and
// runs that have to be read. The last chunk is always to be read, because that
// read's validation covers what was learnt here.
func findHoles(name string, e item.Entry) []format.Extent {
	all := format.Extent{End: e.Size}
	if !e.IsSparse() {
		return []format.Extent{all}
	}
	fd, err := unix.Open(name, unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return []format.Extent{all}
	}
	defer unix.Close(fd)
	var st unix.Stat_t
	if unix.Fstat(fd, &st) != nil || st.Ino != e.Ino || st.Size != e.Size {
		return []format.Extent{all}
	}

	var runs []format.Extent
	floor := func(off int64) int64 { return off / item.ChunkSize * item.ChunkSize }
	for off, last := int64(0), floor(e.Size-1); off < last; {
		data, err := unix.Seek(fd, off, unix.SEEK_DATA)
		if err == unix.ENXIO { //nolint:errorlint // straight from the system call
			return append(runs, format.Extent{End: last, Start: format.Hole}, all)
		}
		if err != nil {
			break
		}
		if end := min(floor(data), last); end > off {
			runs = append(runs, format.Extent{End: end, Start: format.Hole})
		}
		hole, err := unix.Seek(fd, data, unix.SEEK_HOLE)
		off = floor(max(hole, data+1) + item.ChunkSize - 1)
		if err != nil || off >= last {
			break
		}
		runs = append(runs, format.Extent{End: off})
	}
	return append(runs, all)
}
