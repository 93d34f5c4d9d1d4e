package outline

// This file tells code from data, on live storage.

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/prefetch/loader"
)

type size struct{ files, bytes int64 }

func (a size) plus(b size) size { return size{a.files + b.files, a.bytes + b.bytes} }

func (r Reach) allows(s size) bool { return s.files <= r.MostFiles && s.bytes <= r.MostBytes }

// sizeOf stops counting once dir is larger than r allows.
func (r Reach) sizeOf(dir string) (total size) {
	_ = filepath.WalkDir(dir, func(_ string, e fs.DirEntry, err error) error {
		if err != nil { // the save reports what cannot be read
			return nil
		}
		if info, err := e.Info(); err == nil {
			total = total.plus(size{1, info.Size()})
		}
		if !r.allows(total) {
			return fs.SkipAll
		}
		return nil
	})
	return total
}

// filesIn returns what is wanted of top and all below it.
func filesIn(top string, wanted func(fs.DirEntry) bool) (paths []string) {
	_ = filepath.WalkDir(top, func(path string, e fs.DirEntry, err error) error { // the save reports what cannot be read
		if err == nil && wanted(e) {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

// mayBeCodeIn judges the names in dir, and looks at no file.
func mayBeCodeIn(dir string) (paths []string) {
	entries, _ := os.ReadDir(dir) // the rest cannot be saved either
	for _, e := range entries {
		if name := e.Name(); name[0] != '.' && (e.IsDir() || isNamedAsCode(name) || !strings.Contains(name, ".") || filepath.Base(dir) == "bin") {
			paths = append(paths, filepath.Join(dir, name))
		}
	}
	return paths
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

func isPackage(dir string) bool     { return exists(dir + "/__init__.py") }
func isEnvironment(dir string) bool { return exists(dir+"/pyvenv.cfg") || exists(dir+"/conda-meta") }

// importing matches a statement or a call that imports, as far as it names modules.
var importing = regexp.MustCompile(`\bfrom[ \t]+(\w+)[\w.]*[ \t]+import\b|(?:\bimport[ \t]|(?:import_module|__import__)\()([^\n;#]*)`)

// importedBy returns what Python may take from dir for the imports of a script, or of a package.
func importedBy(code, dir string) (paths []string) {
	modules := map[string]bool{}
	for _, file := range filesIn(code, func(e fs.DirEntry) bool {
		return !e.IsDir() && (filepath.Ext(e.Name()) == ".py" || e.Name() == filepath.Base(code))
	}) {
		if info, err := os.Stat(file); err != nil || !info.Mode().IsRegular() || info.Size() > longestText {
			continue
		}
		text, _ := os.ReadFile(file) // the save reports what cannot be read
		for _, match := range importing.FindAllStringSubmatch(string(text), -1) {
			for _, module := range moduleName.FindAllString(match[1]+match[2], -1) {
				modules[module] = true
			}
		}
	}
	if len(modules) == 0 {
		return nil
	}
	for _, path := range mayBeCodeIn(dir) {
		if module, _, _ := strings.Cut(filepath.Base(path), "."); modules[module] {
			paths = append(paths, path)
		}
	}
	return paths
}

func isNamedAsCode(path string) bool { return job.IsScript(path) || library.MatchString(path) }

// isCode reports whether a regular file is a script, a library or a program.
func isCode(file string, mode fs.FileMode) bool {
	if isNamedAsCode(file) || mode&0o111 == 0 {
		return isNamedAsCode(file)
	}
	head := Layout{}.Head(file) // some storage marks every file as executable
	return strings.HasPrefix(head, "#!") || loader.Loads([]byte(head))
}

// These say how many levels below its top a directory is searched for code.
const atTop, nearTop = 0, 2

// holdsCode reports whether there is code in top, down to deepest. It may be a data set, so few names are read.
func holdsCode(top string, deepest int) bool {
	const mostNames, mostDirs = 500, 20
	dirs := []string{top}
	for i := 0; i < min(len(dirs), mostDirs); i++ {
		dir, err := os.Open(dirs[i])
		if err != nil {
			continue
		}
		entries, _ := dir.ReadDir(mostNames) // the rest cannot be saved either
		dir.Close()
		for _, e := range entries {
			path := filepath.Join(dirs[i], e.Name())
			switch {
			case e.IsDir() && e.Name()[0] != '.' && strings.Count(path[len(top):], "/") <= deepest:
				dirs = append(dirs, path)
			case !e.IsDir() && (isNamedAsCode(path) || filepath.Base(dirs[i]) == "bin"):
				return true
			}
		}
	}
	return false
}
