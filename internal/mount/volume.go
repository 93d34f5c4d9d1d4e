package mount

import (
	"slices"

	"kestrel.example/treecache/internal/image"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/storage"
)

// mainVolume returns the volume of the job's input, or else of its software, or else of where it works.
// It goes only by the job's plan and snapshots, so that all nodes agree. The snapshots are in graft's order.
func mainVolume(spec *job.Spec, snapshots []*image.Snapshot) uint64 {
	plan := storage.PlanOf(spec.Pinned)
	for _, name := range slices.Concat(spec.Paths, spec.Preloads, spec.SavedInput, spec.SavedDirs, spec.Software, spec.Pins) {
		resolved, volume, onStorage := plan.Locate(name)
		for _, s := range slices.Backward(snapshots) {
			if spec.Saved(resolved) && job.Within(resolved, s.Dir()) {
				return s.Root().Entry().Volume
			}
		}
		if onStorage {
			return volume
		}
	}
	return 0
}
