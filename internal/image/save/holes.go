package save

import (
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/sys/holes"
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

	survey := holes.NewSurvey(e.Size, e.Blocks)
	for !survey.Done() {
		survey.Step(func(offset int64, whence int) (int64, error) { return unix.Seek(fd, offset, whence) })
	}
	var runs []format.Extent
	floor := func(off int64) int64 { return off / item.ChunkSize * item.ChunkSize }
	for _, hole := range survey.Holes() {
		from, to := floor(hole.From+item.ChunkSize-1), floor(min(hole.To, e.Size-1))
		if from >= to {
			continue
		}
		if from > 0 {
			runs = append(runs, format.Extent{End: from})
		}
		runs = append(runs, format.Extent{End: to, Start: format.Hole})
	}
	return append(runs, all)
}
