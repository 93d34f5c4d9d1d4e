package storage

import (
	"os"
	"path"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/sys/symlinks"
)

// systemDirs hold a machine's own files, even when it keeps everything on one disk.
var systemDirs = strings.Fields("bin boot dev etc lib lib32 lib64 libx32 proc run sbin sys usr")

// serves reports whether every root would see the same files on m.
func (r *Reader) serves(m *mount) bool {
	return m.class == shared || m.class == local && !r.config.ManyMachines
}

// waypoint returns the entry of a directory on the way to storage, whose true attributes depend on
// which root looks: one that is not served, or is not mounted until it is used.
func waypoint(name string) item.Entry {
	id := xxh3.HashString("placeholder " + name)
	return item.Entry{Volume: id, Ino: id, Mode: unix.S_IFDIR | 0o555, Nlink: 1, ByName: true}
}

func isWaypoint(name string, e item.Entry) bool {
	return e.ByName && e.Volume == waypoint(name).Volume
}

// waysOn returns the names in dir that lead to a mount that r serves.
func (r *Reader) waysOn(table mountTable, dir string) item.Dirents {
	var ways item.Dirents
	prefix := strings.TrimSuffix(dir, "/") + "/"
	for point, m := range table {
		if rest, ok := strings.CutPrefix(point, prefix); ok && rest != "" && r.serves(m) {
			name, _, _ := strings.Cut(rest, "/")
			ways = append(ways, item.Name{Name: name, Ino: 1, Type: unix.DT_DIR})
		}
	}
	return ways
}

// linksToStorage returns the symlinks in dir that lead into shared storage, if that is a directory of this machine's own.
func (t mountTable) linksToStorage(dir string) (links item.Dirents, _ error) {
	if t.covering(dir).class != local {
		return nil, nil
	}
	entries, err := os.ReadDir(dir)
	if isDenial(err) {
		return nil, denied(dir)
	}
	for _, e := range entries {
		if e.Type() == os.ModeSymlink && t.reachesStorage(t.followLocalLinks(path.Join(dir, e.Name()))) {
			links = append(links, item.Name{Name: e.Name(), Ino: 1, Type: unix.DT_LNK})
		}
	}
	return links, err
}

// isStorage reports whether m is shared storage, served or not. A way into any must stay in the
// cache, so that ranks get the view or an error, and never the live files.
func (m *mount) isStorage() bool { return m.class == shared || m.class == unprovable }

// reachesStorage reports whether a real path is on shared storage, or on the way to some.
func (t mountTable) reachesStorage(name string) bool {
	return t.covering(name).isStorage() || t.hasSharedBelow(name)
}

// leadsToStorage reports whether a symlink on m with the given target should
// resolve inside the cache. It costs shared storage nothing.
func (r *Reader) leadsToStorage(table mountTable, m *mount, target string) bool {
	if !path.IsAbs(target) {
		return false
	}
	target = path.Clean(target)
	end := table.followLocalLinks(target)
	if table.reachesStorage(end) {
		return !table.system(end)
	}
	// A job on one machine is served all of its disks.
	return m.class == local && r.serves(m) && table.covering(target).class == local && !table.system(target) && !strings.HasPrefix(target, "/dev/")
}

// LeadsToStorage reports whether a symlink with that absolute target ends in shared storage, or on the way to it.
func (mounts Mounts) LeadsToStorage(target string) bool {
	end := mounts.table.followLocalLinks(path.Clean(target))
	return mounts.table.reachesStorage(end) && !mounts.table.system(end)
}

// hasSharedBelow reports whether dir is on the way to a mount of shared storage.
func (t mountTable) hasSharedBelow(dir string) bool {
	prefix := strings.TrimSuffix(dir, "/") + "/"
	for point, m := range t {
		if m.isStorage() && strings.HasPrefix(point, prefix) {
			return true
		}
	}
	return false
}

// system reports whether name is in a system directory, and not on some other
// file system that is mounted further down.
func (t mountTable) system(name string) bool {
	top, _, _ := strings.Cut(name[1:], "/")
	return slices.Contains(systemDirs, top) && path.Dir(t.covering(name).point) == "/"
}

// followLocalLinks resolves name for as long as it stays on this machine's own
// file systems, where /home is often only a link to the real mount.
func (t mountTable) followLocalLinks(name string) string {
	return symlinks.Resolve(name, func(step string) (target string) {
		if t.covering(step).class == local {
			target, _ = os.Readlink(step)
		}
		return target
	})
}
