package outline

import (
	"path/filepath"
	"slices"
	"strings"

	"kestrel.example/treecache/internal/job"
)

var origin = strings.NewReplacer("${ORIGIN}", "$ORIGIN")

// libraries returns the Outline's.
func (s *Survey) libraries() []job.Library {
	if s.Brief {
		return nil
	}
	found := s.all.loadedBy(s.all.Files, "", func(path string) string { end, _ := s.follow(path); return end })
	for _, l := range found {
		s.noteWay(l.Path)
	}
	return found
}

// LibrariesFrom returns l.Libraries, and those that binaries reach by a relative name or RPATH if they run in workDir.
func (l Layout) LibrariesFrom(workDir string) []job.Library {
	fromWorkDir := slices.DeleteFunc(slices.Clone(l.Files), func(f File) bool {
		return f.Binary == nil || !slices.ContainsFunc(f.Binary.Searched, isRelative) &&
			!slices.ContainsFunc(f.Binary.Needed, func(name string) bool { return strings.Contains(name, "/") && isRelative(name) })
	})
	return slices.Concat(l.Libraries, l.loadedBy(fromWorkDir, workDir, l.Resolve))
}

func isRelative(path string) bool { return !filepath.IsAbs(path) && !strings.HasPrefix(path, "$") }

// loadedBy returns what files load by an ordinary path. With no workDir, relative paths lead nowhere.
func (l Layout) loadedBy(files []File, workDir string, resolve func(path string) string) (found []job.Library) {
	index, resolved := map[string]int{}, map[string]string{}
	// find looks only among frozen files, since a binary may name a hundred directories.
	find := func(dir, name string) File {
		if _, known := resolved[dir]; !known {
			resolved[dir] = resolve(dir)
		}
		if f, _ := l.at(filepath.Join(resolved[dir], name)); f.Path == "" {
			return f
		}
		f, _ := l.at(resolve(filepath.Join(resolved[dir], name)))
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
				switch {
				case relative:
					dir = filepath.Dir(path) + dir
				case isRelative(dir) && workDir != "":
					dir = strings.TrimSuffix(workDir+"/"+dir, "/.")
				case !filepath.IsAbs(dir):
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
					index[f.Path], found = len(found), append(found, job.Library{Path: file, Version: f.Binary.Version})
				}
				if by := &found[index[f.Path]].Loaders; len(*by) == 0 || (*by)[len(*by)-1] != first {
					*by = append(*by, first)
					load(first, file, f.Binary, true)
				}
				break
			}
		}
	}
	for _, f := range files {
		if f.Binary != nil {
			load(f.Path, f.Path, f.Binary, false)
		}
	}
	return found
}
