package image

import (
	"cmp"
	"encoding/binary"
	"path/filepath"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/storage"
)

const (
	// A fingerprint is a sum of a directory's path, and one of its names, each so long.
	sumLength = 4
	// A launch looks at so many installations in a tree, and at so many names in a directory.
	mostInstallations, mostNames = 32, 2000
	// compiled comes and goes with no install.
	compiled = "__pycache__"
)

// HoldsPackages reports whether installers give each package a name in dir.
func HoldsPackages(dir string) bool {
	return slices.Contains([]string{"conda-meta", "site-packages"}, filepath.Base(dir)) || strings.HasSuffix(dir, "/R/library")
}

// Fingerprint returns what a snapshot's header keeps of the names in dir.
func Fingerprint(dir string, names item.Listing) string {
	var sum uint64
	for _, n := range names {
		if n.Name != compiled {
			sum += xxh3.HashString(n.Name)
		}
	}
	return string(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, uint32(xxh3.HashString(dir))), uint32(sum)))
}

// Installed returns a directory in which packages seem to have come or gone since the save, or "". It looks at
// the tree's top, at the installations in it that hold any of used, and at those of searched that are in it.
// A script may use any other, so it also looks at the directories of packages that are nearest the top.
func (i Info) Installed(used, searched []string, list func(dir string) item.Listing) string {
	var dirs []string
	for _, top := range i.installations(used) {
		for _, n := range list(top + "/lib") {
			if strings.HasPrefix(n.Name, "python3") {
				dirs = append(dirs, filepath.Join(top, "lib", n.Name, "site-packages"))
			}
		}
		names := list(top) // which is empty if it is too large, or closed
		for _, name := range []string{"conda-meta", ".spack-db", "lib/R/library", "bin", "lib", "lib64"} {
			if first, _, _ := strings.Cut(name, "/"); len(names) == 0 || !names.RulesOut(first) {
				dirs = append(dirs, filepath.Join(top, name))
			}
		}
	}
	for _, below := range strings.Split(i.marks.Shallowest, "\x00") {
		if dir := filepath.Join(i.Dir, below); dir != i.Dir && job.Within(dir, i.Dir) && !slices.Contains(dirs, dir) {
			dirs = append(dirs, dir)
		}
	}
	for _, dir := range slices.Concat(dirs, i.within(searched), []string{i.Dir}) {
		if i.changed(dir, list) {
			return dir
		}
	}
	for _, dir := range i.alike(list) {
		if !slices.Contains(dirs, dir) && i.changed(dir, list) {
			return dir
		}
	}
	return ""
}

// InstalledApart is Installed for the directories of packages that the header has a fingerprint of, and that only the manifest
// leads to. It calls open only if there are any, since the job will read the manifest too.
func (i Info) InstalledApart(list func(dir string) item.Listing, open func() (*File, error)) (string, error) {
	if 1+strings.Count(i.marks.Shallowest, "\x00")+len(i.alike(list)) >= len(i.marks.Packages)/(2*sumLength) {
		return "", nil
	}
	f, err := open()
	if err != nil {
		return "", err
	}
	defer f.Close()
	for dirs := []*node{f.node(0, nil)}; len(dirs) > 0; dirs = dirs[1:] {
		dir := dirs[0].path()
		if i.fingerprintOf(dir) != "" && i.changed(dir, list) {
			return dir, nil
		}
		for child, end := f.manifest.Children(dirs[0].number); child < end; child++ {
			if f.manifest.Record(child).Entry.IsDir() {
				dirs = append(dirs, f.node(child, dirs[0]))
			}
		}
	}
	return "", nil
}

// alike returns directories of packages that the header has a fingerprint of, but no room to name.
// It finds those whose path differs from a named one in a single name.
func (i Info) alike(list func(dir string) item.Listing) []string {
	named := strings.FieldsFunc(i.marks.Shallowest, func(r rune) bool { return r == 0 })
	known := []string{i.Dir}
	for _, below := range named {
		known = append(known, filepath.Join(i.Dir, below))
	}
	for _, below := range named {
		for parent := i.Dir; filepath.IsLocal(below) && len(known) < len(i.marks.Packages)/(2*sumLength); {
			name, rest, _ := strings.Cut(below, "/")
			for _, n := range list(parent) {
				if dir := filepath.Join(parent, n.Name, rest); i.fingerprintOf(dir) != "" && !slices.Contains(known, dir) {
					known = append(known, dir)
				}
			}
			parent, below = filepath.Join(parent, name), rest
		}
	}
	return known[1+len(named):]
}

// fingerprintOf returns the header's fingerprint of dir, or "".
func (i Info) fingerprintOf(dir string) string {
	ofPath := Fingerprint(dir, nil)[:sumLength]
	for all := i.marks.Packages; len(all) >= 2*sumLength; all = all[2*sumLength:] {
		if all[:sumLength] == ofPath {
			return all[:2*sumLength]
		}
	}
	return ""
}

// within returns the real paths of those of paths that are in the tree.
func (i Info) within(paths []string) (found []string) {
	for _, p := range paths {
		if resolved, err := filepath.EvalSymlinks(p); err == nil && job.Within(resolved, i.Dir) {
			found = append(found, resolved)
		}
	}
	return found
}

func (i Info) installations(used []string) []string {
	tops, paths := []string{i.Dir}, slices.Clone(used)
	for _, p := range used { // a venv's interpreter is a link that leads out of it
		paths = append(paths, filepath.Dir(p))
	}
	for _, p := range i.within(paths) {
		for ; p != i.Dir; p = filepath.Dir(p) {
			if slices.Contains([]string{"bin", "lib", "lib64"}, filepath.Base(p)) && !slices.Contains(tops, filepath.Dir(p)) {
				tops = append(tops, filepath.Dir(p))
			}
		}
	}
	return tops[:min(len(tops), mostInstallations)]
}

// changed goes by names where it can. An image or a union changes those with no new stamp, and
// a launch's look at storage's clock stamps a directory but leaves them as they were.
func (i Info) changed(dir string, list func(dir string) item.Listing) bool {
	isNew := func(name string) bool {
		stamp, _, err := storage.ChangeTime(name)
		return err == nil && cmp.Or(i.marks.Newest, item.TimestampOf(i.Instant)).Before(stamp)
	}
	if saved := i.fingerprintOf(dir); saved != "" {
		if names := list(dir); len(names) > 0 { // or else it may be too large, or closed
			return saved != Fingerprint(dir, names) || isNew(dir) && (len(names) > mostNames ||
				slices.ContainsFunc(names, func(n item.Name) bool { return n.Name != compiled && isNew(filepath.Join(dir, n.Name)) }))
		}
	}
	return isNew(dir)
}
