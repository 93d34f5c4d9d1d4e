package workload

import (
	"iter"
	"math/rand/v2"
)

const (
	// readSize is the size of Random's reads, and randomReads their number in an epoch.
	readSize    = 4 << 10
	randomReads = 2000
	// stride is the step between Strided's reads.
	stride = 2500 << 10
	// packageFiles is how many files in a row belong together.
	packageFiles = 16
)

// picks yields the numbers of the files that a rank takes in an epoch.
func (s Spec) picks(rank, epoch int) iter.Seq[int] {
	return func(yield func(int) bool) {
		if s.Name == Samples {
			for place, file := range s.random(0, epoch).Perm(s.Tree.Files) {
				if place%s.Ranks == rank && !yield(file) {
					break
				}
			}
			return
		}
		var order []int
		if s.Shuffle {
			order = s.random(rank, epoch).Perm(s.Tree.Files)
		} else if s.Reorder {
			order = s.reordered()
		}
		for i := range s.Tree.Files {
			if order != nil {
				i = order[i]
			}
			if s.wants(rank, i) && !yield(i) {
				return
			}
		}
	}
}

// reordered returns the numbers of all files, with their packages shuffled.
func (s Spec) reordered() (order []int) {
	for _, pack := range s.random(0, 0).Perm((s.Tree.Files + packageFiles - 1) / packageFiles) {
		for i := pack * packageFiles; i < min((pack+1)*packageFiles, s.Tree.Files); i++ {
			order = append(order, i)
		}
	}
	return order
}

// part returns the range of a file that is a rank's in Parts.
func (s Spec) part(rank int, size int64) (start, end int64) {
	return size * int64(rank) / int64(s.Ranks), size * int64(rank+1) / int64(s.Ranks)
}

// wants says whether a rank takes a file. In Mixed, one package in
// fifty is read by every rank, one in five by a quarter of the ranks, and
// each of the rest by one rank in fifty.
func (s Spec) wants(rank, file int) bool {
	switch s.Name {
	case Mmap, Memcpy:
		return file == 0
	case Mixed:
		pack := file / packageFiles
		oneIn := uint64(50)
		switch {
		case pack%50 == 0:
			return true
		case pack%5 == 1:
			oneIn = 4
		}
		return rand.NewPCG(s.Tree.Seed+uint64(rank), uint64(pack)).Uint64()%oneIn == 0
	}
	return true
}

// spots yields the file number and offset of each of a rank's Random or Strided reads.
func (s Spec) spots(rank, epoch int, size func(file int) int64) iter.Seq2[int, int64] {
	return func(yield func(int, int64) bool) {
		if s.Name == Strided {
			column, _ := s.part(rank, stride/readSize)
			for file := range s.picks(rank, epoch) {
				for off := column * readSize; off < size(file); off += stride {
					if !yield(file, off) {
						return
					}
				}
			}
			return
		}
		rng := s.random(rank, epoch)
		for range randomReads {
			file := rng.IntN(s.Tree.Files)
			if !yield(file, rng.Int64N(size(file)/readSize+1)*readSize) {
				return
			}
		}
	}
}

func (s Spec) random(rank, epoch int) *rand.Rand {
	return rand.New(rand.NewPCG(s.Tree.Seed+uint64(rank), uint64(epoch)))
}
