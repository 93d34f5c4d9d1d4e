package submit

import "slices"

// A Record says what was frozen for a job.
type Record struct {
	// Environment is a conda environment or a venv, with its base. Code is the user's own. All are real paths.
	Environment, Code []string
	// Live are the paths in those that were left out.
	Live []string
	// Editables are the environment's, as software.Editables gives them.
	Editables map[string]bool
	// Versions has the snapshot of each directory.
	Versions map[string]string
}

// Dirs returns all directories that are frozen.
func (r *Record) Dirs() []string { return slices.Concat(r.Environment, r.Code) }
