package remember

import (
	"path"
	"slices"
	"sync"

	"kestrel.example/treecache/internal/job"
)

// linkedInput is the paths in the software that the input's symlinks lead to, as when a data set's
// splits are links into one directory of a project. A rank comes to each by its link, and so after it.
type linkedInput struct{ targets sync.Map }

func (l *linkedInput) holds(name string) bool {
	for ; name != "/"; name = path.Dir(name) {
		if _, ok := l.targets.Load(name); ok {
			return true
		}
	}
	return false
}

// noteLink is told of each symlink that is not of the software.
func (r *Reader) noteLink(name, target string) {
	m, target := &r.spec.Memory, job.Absolute(path.Dir(name), target)
	if (job.WithinAny(name, m.Input) || r.linked.holds(name)) && m.Keeps(target) && !slices.Contains(m.Dirs, target) {
		if dir := path.Dir(target); !slices.Contains(m.Dirs, dir) { // its neighbours are fetched ahead, before their own links
			target = dir
		}
		r.linked.targets.Store(target, nil)
	}
}
