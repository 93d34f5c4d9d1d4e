package workload

import (
	_ "embed"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// ProjectDir is where on storage the ranks' script lies, and is their working directory.
const ProjectDir = "projects/lab/user/run"

// modules is how many further files each script loads from the project.
const modules = 10

var (
	//go:embed project/train.py
	train string
	//go:embed project/fit.py
	fit string
	//go:embed project/solve
	solve string
)

// WriteProject writes the ranks' scripts, and the modules that they load, into dir.
func WriteProject(dir string) (err error) {
	files := map[string]string{"train.py": train, "fit.py": fit, "solve": solve, "model/__init__.py": ""}
	for i := range modules {
		files[fmt.Sprintf("model/layer%d.py", i)] = fmt.Sprintf("NUMBER = %d\n", i)
		files[fmt.Sprintf("parts/%d.sh", i)] = fmt.Sprintf("loaded=${loaded}%d\n", i)
	}
	for name, text := range files {
		path := filepath.Join(dir, name)
		err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte(text), 0o755))
	}
	return err
}

// Command returns what a rank runs in the project's directory. It prints a Result as JSON.
// A stack is named in it, as real software is named by a command or a search path.
func (s Spec) Command(top string) []string {
	switch {
	case s.Name == Import:
		return []string{"python", "train.py"}
	case s.Name == ShortImport:
		return []string{"python", "fit.py"}
	case s.IsSoftware():
		return []string{"./solve", string(s.Name), top}
	}
	return []string{"./solve", string(s.Name)}
}

// Environment returns the variables of a rank whose tree is at top. A seeded rank
// becomes program, which is given task and must call Run.
func (s Spec) Environment(top, program, task string) []string {
	common := []string{"WORKLOAD_PROGRAM=" + program, "WORKLOAD_TASK=" + task}
	if s.IsImport() {
		// One thread for each rank, as a launcher would set.
		return append(common, "PATH="+filepath.Join(top, "bin")+":"+os.Getenv("PATH"),
			"OMP_NUM_THREADS=1", "MKL_NUM_THREADS=1", "OPENBLAS_NUM_THREADS=1")
	}
	return append(common, Environment...)
}
