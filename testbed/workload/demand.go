package workload

import (
	"path"

	"kestrel.example/treecache/testbed/seeded"
)

// What one operation buys from storage.
const (
	bytesPerRead = 1 << 20
	namesPerPage = 128
)

// softwareShrinks is the factor by which compression shrinks a seeded tree that is not input.
const softwareShrinks = 3

// A Demand is the least that a job must take from storage and its links.
type Demand struct {
	// Ops counts a lookup for each name used, a listing of each directory used, a
	// read for each MiB, and the stat that validates each file unchanged.
	Ops int64
	// Packed counts the reads that bring the same from a snapshot or an archive, and
	// Remembered adds a validation of each name. Input is not remembered.
	Packed, Remembered int64
	// Bytes is what the job reads, counted once, and Sent the same with software compressed.
	Bytes, Sent int64
	// Received is the part of Sent that the first machine needs.
	Received int64
}

// Demand works out what so many machines need, with so many ranks each. It is not for Import.
func (s Spec) Demand(machines, ranks int) (all Demand, err error) {
	for _, step := range s.Steps() {
		d, err := step.demand(machines, ranks)
		if err != nil {
			return Demand{}, err
		}
		all = Demand{all.Ops + d.Ops, all.Packed + d.Packed, all.Remembered + d.Remembered, all.Bytes + d.Bytes, all.Sent + d.Sent, all.Received + d.Received}
	}
	return all, nil
}

func (s Spec) demand(machines, ranks int) (d Demand, err error) {
	tree, err := seeded.New(s.Tree)
	if err != nil {
		return d, err
	}
	var reads map[int]int64
	reads, d.Bytes = s.reads(tree, machines*ranks)
	if _, d.Received = s.reads(tree, ranks); s.Name == Parts || s.Name == Samples {
		d.Received /= int64(machines)
	}
	var files, listings int64
	names, used := map[string]int64{}, map[string]bool{}
	for i, f := range tree.All() {
		dir := path.Dir(f.Path)
		names[dir]++
		if n, ok := reads[i]; ok {
			d.Ops += 1 + n
		} else if s.Name != Walk {
			continue
		}
		files, used[dir] = files+1, true
	}
	for dir := range used {
		listings += (names[dir] + namesPerPage - 1) / namesPerPage
	}
	lookups := files + int64(len(used))
	if s.Name == View { // each name is there twice, and each link must be read
		lookups, listings, d.Ops = 2*lookups, 2*listings, d.Ops+files
	}
	d.Ops += lookups + listings
	if s.Tree.Kind == seeded.Input {
		d.Sent, d.Packed, d.Remembered = d.Bytes, d.Bytes/bytesPerRead, d.Ops
		return d, nil
	}
	d.Sent, d.Received = d.Bytes/softwareShrinks, d.Received/softwareShrinks
	d.Packed = d.Sent / bytesPerRead
	d.Remembered = d.Packed + lookups
	return d, nil
}

// reads returns how many reads from storage each file needs that the first so many
// ranks read, and the bytes in all.
func (s Spec) reads(tree *seeded.Tree, ranks int) (reads map[int]int64, bytes int64) {
	reads = map[int]int64{}
	switch s.Name {
	case Walk:
	case Random, Strided:
		seen := map[[2]int64]bool{}
		for rank := range ranks {
			for file, off := range s.spots(rank, 0, func(i int) int64 { return tree.File(i).Size }) {
				if at := [2]int64{int64(file), off / bytesPerRead}; !seen[at] {
					seen[at] = true
					reads[file]++
					bytes += readSize
				}
			}
		}
	default:
		for i, f := range tree.All() {
			for rank := range ranks {
				if s.wants(rank, i) {
					reads[i] = (f.Size + bytesPerRead - 1) / bytesPerRead
					bytes += f.Size
					break
				}
			}
		}
	}
	return reads, bytes
}
