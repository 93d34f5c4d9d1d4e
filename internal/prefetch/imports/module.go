package imports

import (
	"path"
	"strings"
	"syscall"

	"kestrel.example/treecache/internal/item"
)

// CacheDir is where Python keeps the compiled files of a directory.
const CacheDir = "__pycache__"

const (
	sourceExt = ".py"
	initName  = "__init__"
	initFile  = initName + sourceExt
)

// IsZippedLibrary reports whether file is named as Python's standard library is
// when zipped. Python seeks that in every directory above its own, the machine's
// own included, and takes any error for a miss.
func IsZippedLibrary(file string) bool {
	zipped, _ := path.Match("python3*.zip", path.Base(file)) // fails only for a bad pattern
	return zipped
}

// A module is a source file, as one interpreter loads it.
type module struct {
	dir, name string
	// tag names the interpreter in compiled files, as in "cpython-312.opt-1".
	tag string
}

func (m module) source() string   { return path.Join(m.dir, m.name+sourceExt) }
func (m module) compiled() string { return path.Join(m.dir, CacheDir, m.name+"."+m.tag+".pyc") }

// compiledModule returns the module whose compiled file is at file, if it is one.
func compiledModule(file string) (module, bool) {
	stem, isCompiled := strings.CutSuffix(path.Base(file), ".pyc")
	name, tag, tagged := strings.Cut(stem, ".")
	dir := path.Dir(file)
	return module{path.Dir(dir), name, tag}, isCompiled && tagged && path.Base(dir) == CacheDir
}

func isExtension(name string) bool {
	return path.Ext(name) == ".so" && (strings.Contains(name, ".cpython-") || strings.Contains(name, ".abi3."))
}

// find returns the name in a listing that Python would import name from, or "".
func find(listing item.Listing, name, tag string) string {
	if n, ok := listing.Find(name); ok && !strings.Contains(name, ".") && (n.Type == syscall.DT_DIR || n.Type == syscall.DT_UNKNOWN) {
		return name
	}
	interpreter, _, _ := strings.Cut(tag, ".")
	for _, prefix := range []string{name + "." + interpreter + "-", name + ".abi3."} {
		if i, _ := listing.Index(prefix); i < len(listing) && strings.HasPrefix(listing[i].Name, prefix) && isExtension(listing[i].Name) {
			return listing[i].Name
		}
	}
	if has(listing, name+sourceExt) {
		return name + sourceExt
	}
	return ""
}

func has(listing item.Listing, name string) bool {
	_, ok := listing.Index(name)
	return ok
}
