package main

import (
	"os"
	"path/filepath"
	"slices"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/storage"
)

// renewNames sees that the paths which a launch names lead where they do on storage, whatever this machine remembers.
func (f *jobFlags) renewNames(command []string) {
	cwd, _ := os.Getwd() // the plan says if there is none
	flagged := slices.Concat(f.Paths, f.Preloads, f.Snapshots, f.Software, f.InPlace, f.Excluded, []string{f.Order}, filepath.SplitList(os.Getenv(softwareVariable)))
	paths := slices.Concat([]string{cwd}, job.Fill(flagged, ""), job.Mentioned(job.Fill(command, ""), job.Fill(os.Environ(), "")))
	for i, p := range paths {
		if !filepath.IsAbs(p) {
			p = cwd + "/" + p
		}
		paths[i], _ = job.CutSitePrefix(p)
	}
	storage.Renew(paths...)
}
