package wrap

import (
	"os"
	"path/filepath"
	"strings"

	"kestrel.example/treecache/internal/launch/cmdline"
)

// CachesDaemonsOf reports whether command is an mpirun whose daemons should be wrapped. While even
// one host is late none of them can be, and so each would load Open MPI from storage.
func (c Cache) CachesDaemonsOf(command []string) bool {
	line, err := cmdline.Parse(command)
	return c.OpenMPI && err == nil && !line.Srun && !line.Flux
}

// mpiAgent returns the wrapper, with this program at that path, as a setting of Open MPI's.
// It reports false if the wrapper cannot be one: mpirun splits those at spaces.
func (c Cache) mpiAgent(program string) (_ string, ok bool) {
	wrapper := append([]string{program}, c.wrapper()[1:]...)
	return strings.Join(wrapper, " "), !c.lacksHosts() && !strings.Contains(strings.Join(wrapper, ""), " ")
}

// spawnAgent is mpiAgent for rank.SpawnAgentVariables.
//
// On a machine that lacks that agent's program, Open MPI starts no worker, and yet exits 0. Only the cache's hosts have the
// launch's copy. So a cache on one machine names the installed program, which refuses such a worker, and so fails the job.
// A larger one cannot, since each of its hosts would read the program from storage.
func (c Cache) spawnAgent() (_ string, ok bool) {
	if installed, err := os.Executable(); err == nil && !c.Remote && !strings.Contains(installed, " ") {
		return c.mpiAgent(installed)
	}
	return c.mpiAgent(c.LastingProgram())
}

// LastingProgram names each host's copy of this program in a variable, which a later job may inherit. See scratch.Base.
func (c Cache) LastingProgram() string {
	if c.OnSite() {
		return c.Program()
	}
	return filepath.Join(c.Prefix, "../..", ProgramName)
}
