package software

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/storage"
)

// mostChecked bounds the files that one call of Changed asks storage about.
const mostChecked = 500

// packageOf returns what an installer would replace along with a file of an environment: its package, or else
// the directory of its kind, such as lib or the standard library. One file of each tells as much as all.
func (f Found) packageOf(file string) (_ string, installed bool) {
	const packages = "/site-packages/"
	if before, after, ok := strings.Cut(file, packages); ok {
		name, _, _ := strings.Cut(after, "/")
		return before + packages + name, true
	}
	for _, env := range f.spec.Environments {
		if below, ok := strings.CutPrefix(file, env.Real+"/lib/"); ok {
			return env.Real + "/lib/" + below[:strings.Index(below, "/")+1], true
		}
	}
	return "", false
}

// Changed returns the files in the trees that the user named which the job has fetched,
// and which have since changed on storage. It checks their own files before installed ones.
func (f Found) Changed(fetched []item.Key) (changed []string) {
	listed := map[string]bool{}
	for _, key := range fetched {
		if key.Kind == item.KindListing {
			listed[key.Path] = true
		}
	}
	var own, installed []string
	sampled := map[string]bool{}
	for _, key := range fetched {
		if key.Kind != item.KindEntry || !job.WithinAny(key.Path, f.Named) || f.spec.Saved(key.Path) || listed[key.Path] || strings.Contains(key.Path, "/__pycache__") {
			continue
		}
		if whole, ok := f.packageOf(key.Path); ok {
			if sampled[whole] {
				continue
			}
			sampled[whole] = true
		}
		if strings.Contains(key.Path, "/lib/") {
			installed = append(installed, key.Path)
		} else {
			own = append(own, key.Path)
		}
	}
	files := slices.Concat(own, installed)
	live := storage.NewReader(storage.Config{Instant: f.spec.Instant, Pinned: f.spec.Pinned})
	defer live.Close()
	changedSince := func(path string) (newer, isDir bool, err error) {
		stamp, isDir, err := storage.ChangeTime(path)
		return err == nil && live.IsNew(path, stamp), isDir, err
	}
	for _, file := range files[:min(len(files), mostChecked)] {
		newer, isDir, err := changedSince(file)
		if errors.Is(err, unix.ENOENT) { // it was removed, unless it was missing all along
			newer, _, _ = changedSince(filepath.Dir(file))
		}
		if newer && !isDir {
			changed = append(changed, file)
		}
	}
	return changed
}
