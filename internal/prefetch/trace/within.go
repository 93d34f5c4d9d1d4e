package trace

import "slices"

// Within returns the part of t that lies in the directories which keep accepts.
func (t *Trace) Within(keep func(dir string) bool) *Trace {
	kept := make([]bool, len(t.Dirs))
	for i, dir := range t.Dirs {
		kept[i] = keep(dir)
	}
	if !slices.Contains(kept, false) {
		return t
	}
	part := &Trace{Dirs: t.Dirs}
	for _, u := range t.Uses {
		var left Use
		if kept[u.Dir] {
			left = Use{Name: u.Name, Read: u.Read, Unsure: u.Unsure}
		}
		for dir, base := range t.Misses(u) {
			if kept[dir] {
				left.missed = Name{dir, string(base)}.append(left.missed)
			}
		}
		if left.Base != "" || len(left.missed) > 0 {
			part.Uses = append(part.Uses, left)
		}
	}
	return part
}
