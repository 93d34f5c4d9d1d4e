package usage

import (
	"os"
	"slices"
	"strconv"
)

// Family returns the processes in tops and all their descendants.
func Family(tops ...int) []int {
	var f family
	f.scan()
	return f.below(tops...)
}

// A family remembers each process's parent, since most processes on a busy machine
// are ranks, and are not worth reading again.
type family struct {
	parents  map[int]int
	children map[int][]int
}

func (f *family) scan() {
	entries, _ := os.ReadDir("/proc")
	parents, children := make(map[int]int, len(entries)), map[int][]int{}
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		parent, ok := f.parents[pid]
		if !ok {
			s, alive := stat(pid)
			if !alive {
				continue
			}
			parent = s.parent
		}
		parents[pid], children[parent] = parent, append(children[parent], pid)
	}
	f.parents, f.children = parents, children
}

func (f *family) below(tops ...int) []int {
	found := slices.Clone(tops)
	for i := 0; i < len(found); i++ {
		found = append(found, f.children[found[i]]...)
	}
	return found
}
