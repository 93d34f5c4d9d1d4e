package workload

import (
	_ "embed"
	"path/filepath"
)

//go:embed import.py
var importScript string

// Python returns the command of one Import rank on the environment at top. The
// command prints a Result as JSON.
func Python(top string) []string {
	return []string{filepath.Join(top, "bin", "python"), "-I", "-B", "-c", importScript, top}
}

// PythonEnvironment keeps each Import rank to one thread, as a launcher would.
var PythonEnvironment = []string{"OMP_NUM_THREADS=1", "MKL_NUM_THREADS=1", "OPENBLAS_NUM_THREADS=1"}
