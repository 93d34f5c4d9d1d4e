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

// Changed returns the files in the trees that the user named which the job has fetched,
// and which have since changed on storage. It checks their own files before installed ones.
func (f Found) Changed(fetched []item.Key) (changed []string) {
	var own, installed []string
	for _, key := range fetched {
		if key.Kind != item.KindEntry || !job.WithinAny(key.Path, f.Named) || strings.Contains(key.Path, "/__pycache__") {
			continue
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
