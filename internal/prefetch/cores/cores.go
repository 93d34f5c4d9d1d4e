package cores

import (
	"iter"

	"golang.org/x/sys/unix"
)

// maxCores is how many a unix.CPUSet holds.
const maxCores = 1024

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
