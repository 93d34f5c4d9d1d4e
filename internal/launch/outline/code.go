package outline

// This file tells what a symlink's target is, on live storage.

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/prefetch/imports"
	"kestrel.example/treecache/internal/prefetch/loader"
)

// isCode reports whether a regular file is a script, a library or a program.
func isCode(file string, mode fs.FileMode) bool {
	if named := job.IsScript(file) || library.MatchString(file); named || mode&0o111 == 0 {
		return named
	}
	head := Layout{}.Head(file) // some storage marks every file as executable
	return strings.HasPrefix(head, "#!") || loader.Loads([]byte(head))
}

// isInstalled reports whether link is a file of a package that was installed by symlinks. Its target then has the same
// path in the installer's store. A module at the top shows nothing by that, so its directory must be an unpacked wheel.
func isInstalled(link, target string) bool {
	_, name, inPackages := strings.Cut(link, "/site-packages/")
	store, same := strings.CutSuffix(target, "/"+name)
	if !inPackages || !same || strings.Contains(name, "/") {
		return inPackages && same
	}
	wheels, _ := fs.Glob(os.DirFS(store), "*.dist-info") // the pattern is sound
	return len(wheels) > 0
}

// looksAround matches Python that may load code by a path.
var looksAround = regexp.MustCompile(`__file__|\bsys\.path\b|\bsys\.argv\[0\]`)

// plainModules returns the code in dir, if that is all that the code can load from there: it is all Python,
// none of it looks for files around itself, and there is no directory to import.
func plainModules(dir string) (files []string) {
	const mostNames = 1000
	opened, err := os.Open(dir)
	if err != nil {
		return nil
	}
	defer opened.Close()
	entries, err := opened.ReadDir(mostNames)
	if err != nil || len(entries) == mostNames {
		return nil
	}
	for _, e := range entries {
		if e.Name()[0] == '.' || e.Name() == imports.CacheDir {
			continue
		}
		file := filepath.Join(dir, e.Name())
		switch info, err := e.Info(); {
		case err != nil || !info.Mode().IsRegular():
			return nil
		case !isCode(file, info.Mode()):
		case filepath.Ext(file) != ".py" || info.Size() > longestText:
			return nil
		default:
			if text, err := os.ReadFile(file); err != nil || looksAround.Match(text) {
				return nil
			}
			files = append(files, file)
		}
	}
	return files
}
