package cores

import (
	"iter"
	"math/rand/v2"
	"slices"

	"golang.org/x/sys/unix"
)

// maxCores is how many a unix.CPUSet holds.
const maxCores = 1024

// MostLookers is the most cores that look names up ahead of ranks. They then outrun any rank, and more would only contend for the mount's locks.
const MostLookers = 4

// Divide shares out so many cores: up to a quarter look names up ahead of ranks, and the rest decode files and fill the page cache.
// It picks the former from the process's own. The nodes of one machine mostly get different ones.
func Divide(count int) (lookers []int, fillers int) {
	own := slices.Collect(each(ownCores))
	if len(own) == 0 { // the machine has more than maxCores, so binding to this fails
		own = []int{maxCores}
	}
	first := rand.N(len(own))
	lookers = slices.Concat(own[first:], own[:first])[:max(min(count/4, MostLookers, len(own)), 1)]
	return lookers, max(count-len(lookers), 1)
}

// ownCores are those that the process was given.
var ownCores = coresOf(0)

// coresOf returns the cores on which a thread may run. There are none if it has ended, or the machine has more than maxCores.
func coresOf(thread int) (cores unix.CPUSet) {
	_ = unix.SchedGetaffinity(thread, &cores)
	return cores
}

// areOwn reports whether all of cores are the process's.
func areOwn(cores *unix.CPUSet) bool {
	for i := range cores {
		if cores[i]&^ownCores[i] != 0 {
			return false
		}
	}
	return true
}

func only(core int) (set unix.CPUSet) {
	set.Set(core)
	return set
}

func each(cores unix.CPUSet) iter.Seq[int] {
	return func(yield func(int) bool) {
		for core, left := 0, cores.Count(); left > 0; core++ {
			if cores.IsSet(core) {
				if left--; !yield(core) {
					return
				}
			}
		}
	}
}
