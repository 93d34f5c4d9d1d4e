package software

import (
	"io/fs"
	"os"
	"path/filepath"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/storage"
)

// sampledLinks bounds the cost of LinkedOut for each directory, at a few operations a link.
const sampledLinks = 8

// LinkedOut returns the directories of shared storage to which links in dirs lead, and which are not in inPlace.
// The kernel follows such a link out of the cache. Only the first names of each directory are looked at.
func LinkedOut(dirs, inPlace []string, mounts storage.Mounts) (out []string) {
	for _, dir := range dirs {
		for _, link := range firstLinks(dir) {
			target, err := filepath.EvalSymlinks(link)
			if _, shared := mounts.Shared(target); err != nil || !shared || job.WithinAny(target, inPlace) {
				continue
			}
			if info, err := os.Stat(target); err == nil && !info.IsDir() {
				target = filepath.Dir(target)
			}
			out = append(out, target)
		}
	}
	return job.Outermost(out)
}

func firstLinks(dir string) (links []string) {
	f, err := os.Open(dir)
	if err != nil {
		return nil
	}
	defer f.Close()
	entries, _ := f.ReadDir(8 * sampledLinks) // a failure only costs the warning
	for _, e := range entries {
		if e.Type() == fs.ModeSymlink && len(links) < sampledLinks {
			links = append(links, filepath.Join(dir, e.Name()))
		}
	}
	return links
}
