package outline

import (
	"path/filepath"
	"strings"

	"kestrel.example/treecache/internal/job"
)

var origin = strings.NewReplacer("${ORIGIN}", "$ORIGIN")

// libraries returns the Outline's.
func (s *Survey) libraries() (found []job.Library) {
	index, resolved := map[string]int{}, map[string]string{}
	// find looks only among frozen files, since a binary may name a hundred directories.
	find := func(dir, name string) File {
		if _, known := resolved[dir]; !known {
			resolved[dir], _ = s.follow(dir)
		}
		if f, _ := s.all.at(filepath.Join(resolved[dir], name)); f.Path == "" {
			return f
		}
		end, _ := s.follow(filepath.Join(resolved[dir], name))
		f, _ := s.all.at(end)
		return f
	}
	// load follows the binary at path. One that was loaded by its ordinary path finds its neighbours by theirs.
	var load func(first, path string, b *Binary, ordinary bool)
	load = func(first, path string, b *Binary, ordinary bool) {
		for _, name := range b.Needed {
			searched := b.Searched
			if strings.Contains(name, "/") {
				searched, name = []string{filepath.Dir(name)}, filepath.Base(name)
			}
			for _, dir := range searched {
				dir, relative := strings.CutPrefix(origin.Replace(dir), "$ORIGIN")
				if relative {
					dir = filepath.Dir(path) + dir
				} else if !filepath.IsAbs(dir) {
					continue
				}
				f, file := find(dir, name), dir+"/"+name
				if f.Binary == nil {
					continue
				}
				if !ordinary && relative {
					break
				}
				if _, known := index[f.Path]; !known {
					s.noteWay(file)
					index[f.Path], found = len(found), append(found, job.Library{Path: file, Version: f.Binary.version})
				}
				if l := &found[index[f.Path]]; len(l.Loaders) == 0 || l.Loaders[len(l.Loaders)-1] != first {
					l.Loaders = append(l.Loaders, first)
					load(first, file, f.Binary, true)
				}
				break
			}
		}
	}
	for _, f := range s.all.Files {
		if f.Binary != nil && !s.Brief {
			load(f.Path, f.Path, f.Binary, false)
		}
	}
	return found
}
