package outline

// This file tells what a symlink's target is, on live storage.

import (
	"io/fs"
	"os"
	"strings"

	"kestrel.example/treecache/internal/job"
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
