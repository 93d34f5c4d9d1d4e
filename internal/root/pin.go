package root

import (
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/prefetch/imports"
)

// A directory's names can be validated only until it changes. Those of the job's pins
// were read when it was planned. This file fetches what else is likely to change.

const (
	// pinLimit keeps a hung file system in a search path from holding up the job.
	pinLimit = 5 * time.Second
	// hintedDirs is how many directories are listed early below each of the job's hints.
	hintedDirs = 32
	// A directory with more subdirectories than mostPackages holds no code, and nor
	// does one with more than fewPackages and no source of its own.
	mostPackages, fewPackages = 2048, 16
)

// fetchPins fetches the job's pins before ranks start, so that a script which is
// edited afterwards is still served.
func (r *Root) fetchPins() {
	_ = r.within(r.ctx, pinLimit, func() error {
		return r.forEach(len(r.Spec.Pins), len(r.Spec.Pins), func(i int) error {
			if !r.Storage.Lacks(r.Spec.Pins[i]) {
				if p, err := r.items(item.Demand).realPath(r.ctx, r.Spec.Pins[i]); err == nil && r.isCrowdedWorkdir(r.Spec.Pins[i], p) {
					_, _ = r.items(item.Demand).Listing(r.ctx, p)
				}
			}
			return nil // as with all failures here, whoever needs the item will hear of it
		})
	})
}

// isCrowdedWorkdir reports whether a pin is the working directory, ranks are served that, and the
// planner has read its names and could not keep them. The ledger can, if they are read before ranks write there.
func (r *Root) isCrowdedWorkdir(name, resolved string) bool {
	return name == r.Spec.Pins[0] && r.Storage.Spent(item.ListingOf(resolved, 0)) == 1 &&
		job.WithinAny(name, slices.Concat(r.Spec.Software, r.Spec.Paths))
}

// listHints lists, with spare operations, the directories that the job's output is likely to change.
func (r *Root) listHints() {
	r.forEachDir(r.Spec.Hints, func(_, dir string) { r.listFirst(dir) })
}

// listPackages lists those in which Python will write __pycache__ as soon as anyone runs it.
func (r *Root) listPackages() {
	r.forEachDir(slices.Concat(r.Spec.Hints, r.Spec.Software, r.Spec.InPlace), func(name, dir string) {
		if f := r.folder(dir); f.source || slices.Contains(r.Spec.Software, name) {
			r.listUncompiled(f, false)
		}
		for _, library := range r.folder(dir + "/lib").dirs {
			if strings.HasPrefix(path.Base(library), "python") {
				r.listUncompiled(r.folder(library+"/site-packages"), false)
				r.listUncompiled(r.folder(library), false)
			}
		}
	})
}

// forEachDir starts a task for each of names that leads to live storage, and gives it the real path too.
func (r *Root) forEachDir(names []string, do func(name, dir string)) {
	for _, name := range names {
		r.Scheduler.After(0, func() {
			if dir, err := r.items(item.Ahead).realPath(r.ctx, name); err == nil && !r.Spec.Saved(dir) {
				do(name, dir)
			}
		})
	}
}

func (r *Root) listFirst(top string) {
	dirs := []string{top}
	for i := 0; i < min(len(dirs), hintedDirs); i++ {
		dirs = append(dirs, r.folder(dirs[i]).dirs...)
	}
}

// listUncompiled lists the packages in f, and goes on into those that have never been
// compiled. If many are like that, the rest were compiled only as far as they have
// been run, so it goes on into all, as it does with eager.
func (r *Root) listUncompiled(f folder, eager bool) {
	names := slices.DeleteFunc(slices.Clone(f.dirs), func(dir string) bool {
		return strings.ContainsAny(path.Base(dir), ".-") || path.Base(dir) == imports.CacheDir
	})
	if len(names) > mostPackages {
		return
	}
	packages := make([]folder, len(names))
	_ = r.forEach(len(names), r.Spec.StorageCalls, func(i int) error { packages[i] = r.packageAt(names[i]); return nil })
	balance := 0
	for _, p := range packages {
		if p.uncompiled() {
			balance += 3
		} else if p.source {
			balance--
		}
	}
	eager = eager || balance > 0
	for _, p := range packages {
		if p.uncompiled() || eager && (p.source || len(p.dirs) <= fewPackages && !f.bare) {
			p.bare = !p.source
			r.Scheduler.After(0, func() { r.listUncompiled(p, true) })
		}
	}
}

// A folder is what listing early needs to know of a directory.
type folder struct {
	dirs             []string // the paths of its subdirectories
	source, compiled bool     // it has .py files; it has a __pycache__
	// bare says that it was entered only in case it is a namespace package.
	bare bool
}

func (f folder) uncompiled() bool { return f.source && !f.compiled }

// packageAt is folder, but takes a centre's word that a package needs no listing.
func (r *Root) packageAt(dir string) folder {
	if names, saved := r.Memory.SavedNames(dir); saved {
		if f := folderOf(dir, names); !f.uncompiled() {
			return f
		}
	}
	return r.folder(dir)
}

// folder lists dir. It returns zero if that fails.
func (r *Root) folder(dir string) folder {
	d, err := r.items(item.Idle).directory(r.ctx, path.Clean(dir))
	if err != nil {
		return folder{}
	}
	return folderOf(dir, d.names)
}

func folderOf(dir string, names item.Listing) (f folder) {
	for _, n := range names {
		f.source, f.compiled = f.source || path.Ext(n.Name) == ".py", f.compiled || n.Name == imports.CacheDir
		if n.Type == syscall.DT_DIR {
			f.dirs = append(f.dirs, path.Join(dir, n.Name))
		}
	}
	return f
}
