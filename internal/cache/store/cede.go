package store

import (
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// LeaveFree stops the growth of the cache's file while its disk has less than reserve bytes free, and frees blocks that
// hold no last copy. It returns how many bytes are still lacking. Only one goroutine may call it.
func (s *Store) LeaveFree(file *os.File, reserve int64) (lacking int64) {
	var fs unix.Statfs_t
	info, err := file.Stat()
	if err != nil || unix.Fstatfs(int(file.Fd()), &fs) != nil {
		return 0
	}
	const mostAtOnce = 16 << 30 // or the node would pause for long
	lacking = min(reserve-int64(fs.Bavail)*fs.Bsize, mostAtOnce)
	if lacking < -reserve/8 { // with room to grow, and not just for a moment
		s.takeBack()
	}
	if lacking <= 0 {
		return 0
	}
	for _, block := range s.cede(lacking) {
		if at := int64(block-1) * segmentSize; at < info.Size() {
			_ = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, at, segmentSize) // or else it only stops growing
			lacking -= segmentSize
		}
	}
	return lacking
}

// cede takes all empty blocks out of use, and so many bytes of copies in transit. It returns those blocks.
func (s *Store) cede(bytes int64) []uint32 {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := &s.tiers[onDisk]
	for at := t.taken(Transit) - 1; at >= 0 && bytes > 0; at-- {
		if a := t.members[Transit][at]; a.holds == 0 {
			s.vacate(a, t)
			bytes -= segmentSize
		}
	}
	blocks := t.free
	s.disk.ceded, t.free = append(s.disk.ceded, blocks...), nil
	t.ceded.Store(int64(len(s.disk.ceded)))
	return blocks
}

// takeBack lets the cache use all its blocks again, the lowest first.
func (s *Store) takeBack() {
	slices.Sort(s.disk.ceded)
	slices.Reverse(s.disk.ceded)
	s.mu.Lock()
	defer s.mu.Unlock()
	t := &s.tiers[onDisk]
	if len(s.disk.ceded) > 0 {
		t.free, s.disk.ceded = append(s.disk.ceded, t.free...), nil
		t.ceded.Store(0)
	}
}
