package storage

import (
	"os"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/sys/fstype"
	"kestrel.example/treecache/internal/sys/symlinks"
)

// An NFS client remembers for a minute where a name led, or that it was missing. It forgets
// that as soon as it sees that the name's directory has changed.

// Renew has this machine's NFS clients ask their servers about each directory on the way to paths, which are
// absolute. Those then lead where they do on storage. It gives up on storage that does not answer in time.
func Renew(paths ...string) {
	table, _ := readMounts() // then none is known
	if !table.has(func(t fstype.Traits) bool { return t.NFS }) {
		return
	}
	var targets sync.Map
	forEachInTime(len(paths), func(i int) {
		symlinks.Resolve(paths[i], func(step string) string {
			return once(&targets, step, func() string { return table.renewStep(step) })
		})
	})
}

// renewStep returns the target of a symlink whose directory has been renewed, or renews any other name.
func (t mountTable) renewStep(name string) (target string) {
	m := t.covering(name)
	if m.class == own {
		return ""
	}
	if target, _ = os.Readlink(name); target == "" && (m.listsAttributes || m.automounter()) {
		_, _, _ = ChangeTime(name) // whoever uses the path meets any error
	}
	return target
}

// PinForRenewal pins those of the real paths dirs that RenewIfOutdated will need.
func (p *Planner) PinForRenewal(dirs []string) {
	if table, err := p.reader.mounts.current(); err == nil {
		p.resolveAll(slices.DeleteFunc(slices.Clone(dirs), func(dir string) bool { return !table.covering(dir).listsAttributes }))
	}
}

// RenewIfOutdated is Renew for the real paths dirs, and for the pinned symlinks that lead to them. It passes over those that this
// machine sees just as the planner did, so that all nodes can call it. encoded is the Pinned of the job's Config.
func RenewIfOutdated(encoded []byte, dirs []string) {
	table, err := readMounts()
	if err != nil {
		return
	}
	pins, names := decodePinned(encoded).pins, slices.Clone(dirs)
	for name, p := range pins {
		if !p.entry.IsSymlink() {
			continue
		}
		end := symlinks.Resolve(name, func(step string) string { return pins[step].entry.Target })
		inside := func(dir string) bool { return within(path.Dir(name), dir) }
		overlaps := func(dir string) bool { return within(end, dir) || within(dir, end) }
		if slices.ContainsFunc(dirs, overlaps) && !slices.ContainsFunc(dirs, inside) {
			names = append(names, name)
		}
	}
	forEachInTime(len(names), func(i int) {
		if name := names[i]; table.covering(path.Dir(name)).listsAttributes && !appearsAs(name, pins[name].entry) {
			Renew(name)
		}
	})
}

func within(name, dir string) bool { return strings.HasPrefix(name+"/", dir+"/") }

// appearsAs reports whether name is e by whatever its client remembers. A number alone may have been used again.
func appearsAs(name string, e item.Entry) bool {
	var st unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, name, unix.AT_STATX_DONT_SYNC|unix.AT_SYMLINK_NOFOLLOW, unix.STATX_INO|unix.STATX_CTIME, &st)
	return err == nil && st.Ino == e.Ino && e.Ctime == item.Timestamp{Sec: st.Ctime.Sec, Nsec: st.Ctime.Nsec}
}
