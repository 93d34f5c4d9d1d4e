package status

import (
	"fmt"
	"slices"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
)

const (
	// manyNames take usual storage 4 s in every launch, and 12 s in a first one.
	manyNames = 8000
	// quickSeconds is the length of a job that has too little to gain.
	quickSeconds = 10
)

// SnapshotAdvice tells how to start a job from saved snapshots of its environments and input.
type SnapshotAdvice struct {
	Why string `json:"why"`
	// Save is a line for a shell, and Flags are what to add to the launch.
	Save  string `json:"save"`
	Flags string `json:"flags"`
}

// IsLarge reports whether the job had several nodes, and storage may have cost it much time.
func (r Report) IsLarge() bool {
	var seconds float64
	for _, p := range r.Phases {
		seconds += p.Seconds
	}
	return r.Nodes > 1 && seconds >= quickSeconds && r.Storage.Fetches >= manyNames
}

// WhySave says what a saved snapshot of the environment in dir would do for the job, or "" if that is little.
// Fetched is what the job has fetched, and is needed only if it is large.
func (r Report) WhySave(dir string, fetched []item.Key) string {
	if slices.ContainsFunc(r.Problems, func(p Problem) bool { return p.Changed && job.Within(p.Path, dir) }) {
		return fmt.Sprintf("%q changed during the job, which cannot fail one that runs from a saved snapshot", dir)
	}
	names := countIn(dir, item.KindEntry, fetched)
	if !r.IsLarge() || names < manyNames {
		return ""
	}
	return fmt.Sprintf("this launch asked storage about %s in %q, which a saved snapshot would spare", count(names, "name"), dir)
}

// WhySaveInput is WhySave for a directory of input. Only small files gain, and the job itself may be what changes input.
func (r Report) WhySaveInput(dir string, fetched []item.Key) string {
	names := countIn(dir, item.KindEntry, fetched)
	if !r.IsLarge() || names < manyNames || countIn(dir, item.KindChunk, fetched) > manyNames/2 ||
		slices.ContainsFunc(r.Problems, func(p Problem) bool { return p.Changed && job.Within(p.Path, dir) }) {
		return ""
	}
	return fmt.Sprintf("this launch read at least %s in %q, which a saved snapshot would bring together and make read-only", count(names, "small file"), dir)
}

func countIn(dir string, kind item.Kind, keys []item.Key) (n int) {
	for _, key := range keys {
		if key.Kind == kind && job.Within(key.Path, dir) {
			n++
		}
	}
	return n
}

func (a SnapshotAdvice) rows(out *table) {
	if a.Why != "" {
		out.row("snapshot", a.Why+". Ranks will then NOT see later changes there, so save before each submission:")
		fmt.Fprintf(out, "    %s\n    add the flags: %s\n", a.Save, a.Flags)
	}
}
