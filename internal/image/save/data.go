package save

import (
	"path"
	"slices"
	"strings"

	"kestrel.example/treecache/internal/image"
)

var (
	softwareDirs = strings.Fields("bin lib lib64 libexec")
	codeEndings  = strings.Fields(".py .pyc .so .jar .jl .pm .rb .lua .tcl .js .R .sh")
)

// dataFiles returns how many of nodes are files, or 0 if the tree is laid out as software. A data set may come with a few scripts.
func dataFiles(nodes []*node) (files int64) {
	const filesPerScript = 100
	var code int64
	for _, n := range nodes {
		switch {
		case n.Entry.IsDir() && (image.HoldsPackages(n.Name) || slices.Contains(softwareDirs, n.Name) && n.holdsProgram()):
			return 0
		case n.Entry.IsFile():
			if files++; isCode(n.Name) {
				code++
			}
		}
	}
	if code*filesPerScript > files {
		return 0
	}
	return files
}

func isCode(name string) bool {
	return slices.Contains(codeEndings, path.Ext(name)) || strings.Contains(name, ".so.")
}

func (n *node) holdsProgram() bool {
	return slices.ContainsFunc(n.children, func(c *node) bool { return isCode(c.Name) || c.Entry.IsFile() && c.Entry.Mode&0o100 != 0 })
}
