package fuse

import (
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/moby/sys/mountinfo"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/sys/fstype"
	"kestrel.example/treecache/internal/sys/mounttable"
	"kestrel.example/treecache/internal/sys/procfs"
	"kestrel.example/treecache/internal/sys/symlinks"
)

// A way is how a caller has reached a tree that is in place. A request does not say which mount it came through.
type way int

const (
	// unknownWay is that of a call whose path is hidden, or enters at neither of the others.
	unknownWay way = iota
	underPrefix
	inPlace
)

// wayOf returns how c has reached a file of that name in a tree that is in place.
func (fs *fileSystem) wayOf(c procfs.Thread, name string, patience time.Duration) (way, error) {
	if fs.Dir != job.SitePrefix { // where every process sees the tree in place
		ours, _ := os.Readlink("/proc/self/ns/mnt")
		if theirs, _ := os.Readlink(c.Path("ns/mnt")); theirs == ours {
			return underPrefix, nil
		}
	}
	fs.beforeWait() // the look needs a lock that a reader of this mount may hold
	end := time.Now().Add(patience)
	call, err := fs.awaitCall(c, patience)
	if err != nil || call.Path == "" {
		return unknownWay, err
	}
	entered, err := procfs.AwaitPaths(time.Until(end), func() procfs.PathCall {
		return procfs.PathCall{Path: fs.enteredAt(c, call.Path), NewPath: fs.enteredAt(c, call.NewPath)}
	})
	if err != nil {
		return unknownWay, err
	}
	paths := slices.DeleteFunc([]string{entered.Path, entered.NewPath}, func(p string) bool { return p == "" })
	if naming := slices.DeleteFunc(slices.Clone(paths), func(p string) bool { return !strings.Contains(p+"/", "/"+name+"/") }); len(naming) > 0 {
		paths = naming
	}
	came := inPlace
	for _, asked := range paths {
		switch asked = path.Clean(asked); {
		case job.Within(asked, fs.Dir+job.ScriptsDir): // which has links to storage itself
		case job.Within(asked, fs.Dir):
			return underPrefix, nil
		case !job.WithinAny(asked, fs.InPlace):
			came = unknownWay
		}
	}
	return came, nil
}

// mayShowElsewhere reports whether c may have a mount, such as a container's, that shows dir under another path than its own.
func (fs *fileSystem) mayShowElsewhere(c procfs.Thread, dir string) bool {
	mounts, err := mounttable.Of(c.Path(""), nil)
	return err != nil || slices.ContainsFunc(mounts, func(m *mountinfo.Info) bool {
		traits := fstype.Of(m.FSType)
		if traits.Overlay {
			return strings.Contains(m.VFSOptions, fs.Dir+"/")
		}
		return traits.Class == fstype.Own && m.Root != "/" && job.Within(dir, m.Root) && m.Mountpoint != m.Root && m.Mountpoint != fs.Dir+m.Root
	})
}

// enteredAt follows the symlinks in a path that c has asked for, as far as the prefix or a tree in place. It looks at nothing in this mount.
func (fs *fileSystem) enteredAt(c procfs.Thread, asked string) string {
	if clean := path.Clean(asked); asked == "" || job.Within(clean, fs.Dir) || job.WithinAny(clean, fs.InPlace) {
		return asked
	}
	parent, _ := filepath.EvalSymlinks(path.Dir(fs.Dir)) // the mount is in it
	point := path.Join(parent, path.Base(fs.Dir))
	resolved := symlinks.Resolve(asked, func(step string) (target string) {
		switch {
		case step == "/proc/self":
			target = c.Path("")
		case !job.Within(step, point) && !job.WithinAny(step, fs.InPlace):
			target, _ = os.Readlink(step) // most are no symlinks
		}
		return target
	})
	if job.Within(resolved, point) {
		return fs.Dir + strings.TrimPrefix(resolved, point)
	}
	return resolved
}
