package plan

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/job"
)

func TestASnapshotIsSweptOnceRanksHaveUsedFilesFromNearlyAllOverIt(t *testing.T) {
	for visited, swept := range map[int]bool{60: false, 80: true} {
		inWorld(t, func(w *world) {
			dirs := w.tree(100)
			w.start(job.Spec{SavedDirs: []string{"/sw"}})
			w.plan.SnapshotsFit, w.plan.SavedFiles = true, 1000
			for _, place := range []int{7, 4, 1} {
				for _, files := range dirs[:visited] {
					w.read(files[place])
				}
			}
			assert.Equal(t, swept, len(w.stored) > 700, "%d files are stored after %d directories of 100", len(w.stored), visited)
		})
	}
}
