package submit

import (
	"slices"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/outline"
)

// A Record says what was frozen for a job.
type Record struct {
	// Environment is a conda environment or a venv, with its base. Code is the user's own. All are real paths.
	Environment, Code []string
	// Live are the paths in those that were left out.
	Live []string
	// Unlisted are those of Live that running jobs were printing to. A rank that reads all of its code must not meet them.
	Unlisted []string
	// Linked is the code elsewhere that their symlinks lead to. Its snapshots are in Versions.
	Linked []job.Linked
	// Versions has the snapshot of each directory.
	Versions map[string]string
	// Outline is what a launch is planned from. See Outlined.
	Outline outline.Packed
}

// Dirs returns all directories that are frozen.
func (r *Record) Dirs() []string { return slices.Concat(r.Environment, r.Code) }
