package launch

import (
	"cmp"
	"debug/elf"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/cmdline"
	"kestrel.example/treecache/internal/launch/scratch"
	"kestrel.example/treecache/internal/owned"
)

// ExecMark stands for the wrapper of each rank, where it is a whole argument of a command.
const ExecMark = "{treecache-exec}"

const (
	// DirVariable gives the directory that the cache has on every host.
	DirVariable = "TREECACHE_DIR"
	// cacheVariable describes a running cache to later commands.
	cacheVariable = "TREECACHE_CACHE"
	// These name the command by which Open MPI starts its daemons.
	orteAgent, prteAgent = "OMPI_MCA_orte_launch_agent", "PRTE_MCA_prte_launch_agent"

	// readyFile appears in a host's directory when its ranks may start.
	readyFile = "ready"
	// programName is where that directory has this program.
	programName = "bin/treecache"
)

// awaitReady is a shell command that waits for the file $0, for less than a read's deadline, and then
// runs its arguments. Where no agent runs, anybody could have made the file's directory.
var awaitReady = `give_up() { echo "treecache: the cache $1 on $(command -p uname -n)" >&2; exit 125; }; i=0; ` +
	`until [ -e "$0" ]; do [ $((i+=1)) -le 25 ] || give_up "did not start"; command -p sleep 1; done; ` +
	isOwn("${0%/*}") + ` && [ -O "$0" ] || give_up "has another user's directory in its place"; exec "$@"`

// systemShell returns the command that runs /bin/sh with the system's libraries. Run
// plainly in a rank's environment, it would search LD_LIBRARY_PATH on shared storage.
func systemShell() []string {
	const sh = "/bin/sh"
	if program, err := elf.Open(sh); err == nil {
		defer program.Close()
		if section := program.Section(".interp"); section != nil {
			loader, _ := section.Data()
			return []string{strings.TrimRight(string(loader), "\x00"), "--library-path", "/nonexistent", sh}
		}
	}
	return []string{sh}
}

// A Cache is what a command must know of a running cache to use it.
type Cache struct {
	// Dir is the launch's own directory, and Prefix its mount. Each is the same on every host.
	Dir, Prefix string
	// ShimPath is how a PATH names the shims.
	ShimPath string
	// Job is the scheduler's job that started it, if any.
	Job string
	// Remote says that ranks may start elsewhere than as the command's descendants.
	Remote bool
	// InPlace says that the user has asked for ranks to enter their node's mount namespace.
	InPlace bool
	// Software says that ranks which are not wrapped miss the cache for their
	// software or a saved snapshot.
	Software bool
	// OpenMPI says that the job's Open MPI is in place, and so can be cached for its daemons.
	OpenMPI bool
	// Partial says that some hosts were not ready at the start.
	Partial bool
	// OnStorage are the environments that a step must not run from under the prefix. See Installed.
	OnStorage []string `json:"-"`
}

func schedulersJob() string { return cmp.Or(os.Getenv("SLURM_JOB_ID"), os.Getenv("PBS_JOBID")) }

// cacheInEnviron returns the cache that the environment describes. A job inherits the environment
// of the one that submitted it, whose cache has an older snapshot and may end at any time.
func cacheInEnviron() (c Cache, ok bool) {
	err := json.Unmarshal([]byte(os.Getenv(cacheVariable)), &c)
	return c, err == nil && (c.Job == "" || c.Job == schedulersJob())
}

// Running returns this job's cache, if its launcher is alive on this machine.
func Running() (c Cache, ok bool) {
	c, ok = cacheInEnviron()
	if !ok {
		return c, false
	}
	_, err := scratch.Owner(c.launcherDir())
	return c, err == nil
}

// launcherDir is the launcher's own directory, on its own machine.
func (c Cache) launcherDir() string { return c.Dir + "-launcher" }

func (c Cache) program() string { return filepath.Join(c.Dir, programName) }

// onHost reports whether this machine is one of the job's hosts.
func (c Cache) onHost() bool {
	if owned.Private(c.Dir) != nil {
		return false
	}
	_, absent := os.Stat(c.program())
	return absent == nil
}

// lossFile appears when a host has been lost, and with it the directory that ranks would run this program from.
func (c Cache) lossFile() string { return filepath.Join(c.launcherDir(), "lost") }

func (c Cache) noteLoss() { _ = os.Symlink("a host", c.lossFile()) } // it may be there already

// lacksHosts reports whether some host may not have the launch's directory.
func (c Cache) lacksHosts() bool {
	_, none := os.Lstat(c.lossFile())
	return c.Partial || none == nil
}

// Variables returns the settings that lead commands to c.
func (c Cache) Variables() []string {
	description, _ := json.Marshal(c) // never fails
	return []string{job.PrefixVariable + "=" + c.Prefix, DirVariable + "=" + c.Dir, cacheVariable + "=" + string(description)}
}

// Environ returns the environment for a command.
func (c Cache) Environ() []string {
	// HPE's mpiexec would copy the wrapper to every node, though each has its own.
	environ := slices.Concat(job.Fill(os.Environ(), c.Prefix), c.Variables(), []string{"PALS_TRANSFER=false"})
	// mpirun starts a daemon on each node, which loads most of Open MPI, so that is wrapped like a
	// rank. mpirun splits these settings at spaces. They go first, so that any of the user's own win.
	if wrapper := c.wrapper(nil); c.OpenMPI && !c.lacksHosts() && !strings.Contains(strings.Join(wrapper, ""), " ") {
		agent := strings.Join(wrapper, " ")
		return append([]string{orteAgent + "=" + agent + " orted", prteAgent + "=" + agent + " prted"}, environ...)
	}
	return environ
}

// wrapper returns the words that go before each of the programs that command launches. They run
// `treecache exec`, which waits for the host's node, and then becomes the program.
func (c Cache) wrapper(command []string) []string {
	wrapper := []string{c.program(), "exec", "--dir", c.Dir}
	for _, env := range c.OnStorage {
		wrapper = append(wrapper, "--on-storage", env)
	}
	launcher, ranks := cmdline.Split(command)
	dir := cmdline.WorkDir(launcher)
	if dir != "" && c.lacksHosts() {
		_ = os.Unsetenv("PWD") // the shell below would check it against storage, only to replace it
	}
	if len(launcher) > 0 && filepath.Base(launcher[0]) == "srun" && !filepath.IsAbs(dir) {
		cwd, _ := syscall.Getwd()
		dir = filepath.Join(cwd, dir)
	}
	// If a rank's directory lies under the prefix, Slurm may not see it yet, and would fall back to /tmp. So exec
	// enters it. That is not done for a line with several programs, since each may have a directory of its own.
	if job.Within(dir, c.Prefix) && !slices.Contains(ranks, ":") {
		wrapper = append(wrapper, "--chdir", dir)
	}
	if c.lacksHosts() { // a late host may not have this program yet, so a shell waits for it
		wrapper = slices.Concat(systemShell(), []string{"-c", awaitReady, filepath.Join(c.Dir, readyFile)}, wrapper)
	}
	return append(wrapper, "--")
}

// Command returns what to run for the user's command, so that each rank waits for
// its node and enters it. Where that cannot be arranged, it warns of what is lost. For any
// other command than a launcher's, it puts the shims on this process's PATH.
func (c Cache) Command(command []string, warn func(format string, args ...any)) (argv []string, err error) {
	command = job.Fill(command, c.Prefix)
	wrapper := c.wrapper(command)
	if slices.Contains(command, ExecMark) {
		for _, word := range command {
			if word == ExecMark {
				argv = append(argv, wrapper...)
			} else {
				argv = append(argv, word)
			}
		}
		return argv, nil
	}

	if at := slices.Index(wrapper, "--chdir"); at >= 0 {
		// The wrapper enters the directory, so the launcher is given "/" instead. Slurm would try
		// the real one as root, whom the mount keeps out, and complain on every node.
		launcher, _ := cmdline.Split(command)
		for i, word := range launcher {
			if option, ok := strings.CutSuffix(word, wrapper[at+1]); ok && (option == "" || option[0] == '-') {
				command[i] = option + "/"
			}
		}
	}
	if launcher, _ := cmdline.Split(command); !c.Remote && len(launcher) > 0 && filepath.Base(launcher[0]) == "srun" {
		warn("this shell is in no Slurm job, so only this machine has the cache, and ranks that srun starts elsewhere will fail; use sbatch or salloc")
	}
	argv, err = wrap(command, wrapper)
	if err == nil {
		return argv, nil
	}
	if errors.Is(err, cmdline.ErrNoProgram) { // as in `srun --version`
		return command, nil
	}
	if errors.Is(err, cmdline.ErrNoLauncher) {
		if c.onHost() {
			command = append(wrapper, command...) // a plain command on one of the job's hosts is a rank itself
		}
		if shims, _ := os.ReadDir(c.shims()); len(shims) > 0 || !c.Remote {
			// If it is a script that calls a launcher, the shim wraps those ranks.
			return command, os.Setenv("PATH", c.ShimPath+":"+os.Getenv("PATH"))
		}
	}
	remedy := fmt.Sprintf("%v; write %s before the ranks' program", err, ExecMark)
	switch {
	case c.InPlace && !errors.Is(err, cmdline.ErrNoLauncher):
		return nil, errors.New("--in-place cannot reach the ranks: " + remedy)
	case c.InPlace || c.Software:
		warn("the ranks that this command launches will read live storage, but for paths with the prefix: %s", remedy)
	case c.Partial:
		warn("ranks on hosts that are not ready will find no files under the prefix: %s", remedy)
	}
	return command, nil
}
