package outline

import (
	"cmp"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/sys/symlinks"
)

// A Layout is a job's files as its ranks will find them: by the Outline where they are frozen, and
// otherwise on storage. The zero Layout is that of a job with nothing frozen. Its paths are absolute.
type Layout struct {
	Outline
	// Dirs are the real paths of the directories that were frozen whole, and Live those in them that were not.
	Dirs, Live []string
}

// at looks up a path whose directory has no symlinks. A frozen file that is missing has no Path.
func (l Layout) at(path string) (f File, frozen bool) {
	i, found := l.index(path)
	if !job.WithinBut(path, l.Dirs, l.Live) && (!found || !l.Files[i].Linked) {
		return File{}, false
	}
	if found {
		f = l.Files[i]
	}
	return f, true
}

// Frozen returns what path leads to, if that is frozen. A frozen file that is missing has no Path.
func (l Layout) Frozen(path string) (f File, frozen bool) {
	if len(l.Dirs) == 0 {
		return File{}, false
	}
	return l.at(l.Resolve(path))
}

// IsFrozen reports whether path leads to something frozen, or to nothing in a frozen directory.
func (l Layout) IsFrozen(path string) bool {
	_, frozen := l.Frozen(path)
	return frozen
}

// target returns that of the symlink at a path whose directory has none, or "". It calls live for what is not frozen.
func (l Layout) target(path string, live func(path string) string) string {
	target, recorded := l.Links[path]
	if f, frozen := l.at(path); frozen && f.Mode.Type() == fs.ModeSymlink {
		target = f.Text
	} else if !frozen && !recorded {
		target = live(path)
	}
	target, _ = job.CutSitePrefix(target)
	return target
}

func liveTarget(path string) string {
	target, _ := os.Readlink(path) // most are no symlinks
	return target
}

// Resolve follows the symlinks of a path, whose end may be missing. It returns one that is not absolute as it is.
func (l Layout) Resolve(path string) string {
	if len(l.Dirs) == 0 || !filepath.IsAbs(path) {
		return job.ResolvedAsFarAsItExists(path)
	}
	return symlinks.Resolve(path, func(step string) string { return l.target(step, liveTarget) })
}

// RealPath follows the symlinks of a path, unless it leads nowhere.
func (l Layout) RealPath(path string) string {
	if len(l.Dirs) == 0 {
		resolved, _ := filepath.EvalSymlinks(path)
		return cmp.Or(resolved, path)
	}
	if _, exists := l.Mode(path); !exists {
		return path
	}
	return l.Resolve(path)
}

// Mode returns that of what path leads to.
func (l Layout) Mode(path string) (_ fs.FileMode, exists bool) {
	if len(l.Dirs) > 0 {
		path = l.Resolve(path)
	}
	if f, frozen := l.at(path); frozen {
		return f.Mode, f.Path != ""
	}
	info, err := os.Stat(path)
	if err != nil {
		return 0, false
	}
	return info.Mode(), true
}

// CanRun is for job.Inspect.
func (l Layout) CanRun(file string) bool {
	mode, _ := l.Mode(file)
	return mode.IsRegular() && mode&0o111 != 0
}

// Head is for job.Inspect.
func (l Layout) Head(file string) string {
	if f, frozen := l.Frozen(file); frozen {
		return f.Text
	}
	content, err := os.Open(l.RealPath(file))
	if err != nil {
		return ""
	}
	defer content.Close()
	return job.Head(content)
}

// Readlink is for job.Inspect.
func (l Layout) Readlink(file string) (string, error) {
	if len(l.Dirs) == 0 {
		return os.Readlink(file)
	}
	if target := l.target(filepath.Join(l.Resolve(filepath.Dir(file)), filepath.Base(file)), liveTarget); target != "" {
		return target, nil
	} else if _, exists := l.Mode(file); exists {
		return "", syscall.EINVAL
	}
	return "", syscall.ENOENT
}

// List returns the names in a directory, and their types. It calls live for one that is not frozen.
func (l Layout) List(dir string, live func(dir string) item.Listing) (names item.Listing) {
	f, frozen := l.Frozen(dir)
	if !frozen {
		return live(dir)
	}
	below := f.Path + "/"
	first, _ := l.index(below)
	for _, child := range l.Files[first:] {
		name, ok := strings.CutPrefix(child.Path, below)
		if !ok || f.Path == "" {
			break
		}
		if !strings.Contains(name, "/") {
			names = append(names, item.Name{Name: name, Type: TypeOf(child.Mode)})
		}
	}
	return names
}

// TypeOf returns a mode's type as a listing has it.
func TypeOf(mode fs.FileMode) uint8 {
	switch mode.Type() {
	case fs.ModeDir:
		return syscall.DT_DIR
	case fs.ModeSymlink:
		return syscall.DT_LNK
	}
	return syscall.DT_REG
}

// MovedLinks returns those of l.Links that now lead elsewhere on storage.
func (l Layout) MovedLinks() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(l.Links)), func(link string) bool { return liveTarget(link) == l.Links[link] })
}
