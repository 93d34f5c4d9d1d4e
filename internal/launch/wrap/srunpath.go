package wrap

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/cmdline"
)

// seekAsSrun gives a whole path to each program such as bin/solver that srun would find below a directory of PATH.
// The wrapper, like a shell, would look only in the working directory.
func (c Cache) seekAsSrun(command []string) ([]string, error) {
	line, _ := cmdline.Parse(command) // or else it has no programs
	environ, moved := cmdline.Surroundings(command, os.Environ())
	command = slices.Clone(command)
	for _, at := range line.Programs {
		name := command[at]
		if !line.Srun || !strings.Contains(name, "/") || name[0] == '/' || name[0] == '.' {
			continue
		}
		for _, dir := range job.Fill(filepath.SplitList(job.Getenv(environ, "PATH")), c.Prefix) {
			if _, absent := exec.LookPath(strings.TrimPrefix(dir, c.Prefix) + "/" + name); absent != nil || dir == "" { // a login node has no cache
				continue
			}
			inWorkDir := strings.TrimPrefix(cmdline.From(moved, line.WorkDir, name), c.Prefix)
			isKnown := line.WorkDir == "" || len(line.Programs) == 1 // each of several may have a directory of its own
			if dir == "." || isKnown && isSameFile(inWorkDir, strings.TrimPrefix(dir, c.Prefix)+"/"+name) {
				break
			}
			for _, component := range cmdline.Components(command) {
				if export := cmp.Or(component.Options["export"], job.Getenv(environ, "SLURM_EXPORT_ENV"), "ALL"); !keepsPath(export) {
					return nil, fmt.Errorf("srun may take %q from %q, which is on PATH; give the program's whole path", name, dir)
				}
			}
			command[at] = dir + "/" + name
			break
		}
	}
	return command, nil
}

func isSameFile(a, b string) bool {
	first, _ := os.Stat(a) // or else it is like no other
	second, _ := os.Stat(b)
	return os.SameFile(first, second)
}

// keepsPath reports whether ranks have srun's own PATH with that value of --export.
func keepsPath(export string) bool {
	return strings.HasPrefix(strings.ToUpper(export)+",", "ALL,") && !strings.Contains(export, ",PATH=")
}
