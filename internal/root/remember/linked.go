package remember

import (
	"path"
	"slices"
	"sync"

	"kestrel.example/treecache/internal/job"
)

// linkedInput is the paths in the software that the input's symlinks lead to, as when a data set's splits are links into one
// directory of a project. A rank comes to each by its link, and by any others on the way, and so after them all.
// So the links that the job has fetched tell where they lead, and storage is not asked.
type linkedInput struct {
	targets sync.Map

	mu sync.Mutex // guards the rest
	// others has the target of each symlink that is not input.
	others map[string]string
	// ways has, for each directory, the names in it by which the input's links lead on. Any may yet turn out to be a symlink.
	ways map[string]map[string]isEnd
}

// isEnd says that a name is itself the target of a link.
type isEnd bool

func (l *linkedInput) holds(name string) bool {
	for ; name != "/"; name = path.Dir(name) {
		if _, ok := l.targets.Load(name); ok {
			return true
		}
	}
	return false
}

// noteLink is told of each symlink that the job fetches.
func (r *Reader) noteLink(name, target string) {
	l, m := &r.linked, &r.spec.Memory
	if len(m.Dirs) == 0 || len(m.Input) == 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ways == nil {
		l.others, l.ways = map[string]string{}, map[string]map[string]isEnd{}
	}
	if target = job.Absolute(path.Dir(name), target); job.WithinAny(name, m.Input) || l.holds(name) {
		l.add(m, target)
		return
	}
	l.others[name] = target
	for _, end := range l.takeEnds(name) {
		l.add(m, end)
	}
}

// add notes that one of the input's links leads to target.
func (l *linkedInput) add(m *job.Memory, target string) {
	if target = l.follow(target); m.Keeps(target) && !slices.Contains(m.Dirs, target) {
		input := target
		if dir := path.Dir(target); !slices.Contains(m.Dirs, dir) { // its neighbours are fetched ahead, before their own links
			input = dir
		}
		l.targets.Store(input, nil)
	}
	for end := isEnd(true); target != "/"; target, end = path.Dir(target), false {
		dir, base := path.Dir(target), path.Base(target)
		if l.ways[dir] == nil {
			l.ways[dir] = map[string]isEnd{}
		}
		l.ways[dir][base] = l.ways[dir][base] || end
	}
}

// follow returns where name leads by the symlinks that are known.
func (l *linkedInput) follow(name string) string {
	const mostLinks = 40
	for range mostLinks {
		first := ""
		for at := name; at != "/"; at = path.Dir(at) {
			if _, isLink := l.others[at]; isLink {
				first = at
			}
		}
		if first == "" {
			break
		}
		name = path.Join(l.others[first], name[len(first):])
	}
	return name
}

// takeEnds removes the ways that lead to or through name, and returns where they end.
func (l *linkedInput) takeEnds(name string) (ends []string) {
	beside := l.ways[path.Dir(name)]
	if beside[path.Base(name)] {
		ends = append(ends, name)
	}
	for base := range l.ways[name] {
		ends = append(ends, l.takeEnds(path.Join(name, base))...)
	}
	delete(beside, path.Base(name))
	delete(l.ways, name)
	return ends
}
