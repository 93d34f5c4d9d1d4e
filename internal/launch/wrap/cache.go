package wrap

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/cmdline"
	"kestrel.example/treecache/internal/supervisor/rank"
	"kestrel.example/treecache/internal/sys/owned"
)

// ExecMark stands for the wrapper of each rank, where it is a whole argument of a command.
const ExecMark = "{treecache-exec}"

const (
	// cacheVariable describes a running cache to later commands.
	cacheVariable = "TREECACHE_CACHE"
	// These name the command by which Open MPI starts its daemons.
	orteAgent, prteAgent = "OMPI_MCA_orte_launch_agent", "PRTE_MCA_prte_launch_agent"

	// ReadyFile appears in a host's directory when its ranks may start.
	ReadyFile = "ready"
	// ProgramName is where that directory has this program.
	ProgramName = "bin/treecache"
)

// A Cache is what a command must know of a running cache to use it.
type Cache struct {
	// Dir is the launch's own directory, and Prefix its mount. Each is the same on every host.
	Dir, Prefix string
	// ShimPath is how a PATH names the shims.
	ShimPath string
	// Job is the scheduler's job that started it, if any.
	Job string
	// Launcher is the ID of the process that keeps it going.
	Launcher int
	// Machine names that process's. Witnesses are the addresses of a few hosts' agents, which listen until the cache ends.
	Machine   string
	Witnesses []string `json:",omitempty"`
	// Remote says that ranks may start elsewhere than as the command's descendants.
	Remote bool
	// Namespaced says that ranks enter their node's mount namespace.
	Namespaced bool
	// Covered are the directories that every process of the job sees in place, at a centre's installation.
	Covered []string `json:",omitempty"`
	// Software says that ranks which are not wrapped miss the cache for their
	// software or a saved snapshot.
	Software bool
	// OpenMPI says that the job's Open MPI is in place, and so can be cached for its daemons.
	OpenMPI bool
	// Partial says that some hosts were not ready at the start, or may not be when ranks start.
	Partial bool
	// CountsTasks says that the cache's steps keep Slurm from counting another step's tasks. See countTasks.
	CountsTasks bool
	// OnStorage are the environments that a step must not run from under the prefix. See Installed.
	OnStorage []string `json:"-"`

	// away says that this process is on one of the job's hosts, and not on the launcher's machine.
	away bool
	// lacking says that this machine has no agent of it either, though it has not been stopped.
	lacking bool
}

// SchedulersJob is job.SchedulersJob, for this process.
func SchedulersJob() string { return job.SchedulersJob(os.Environ()) }

// LauncherDir is the launcher's own directory, on its own machine. Away from there, the agent's has what a step cannot do without.
func (c Cache) LauncherDir() string {
	if c.away {
		return c.Dir
	}
	return c.Dir + "-launcher"
}

// Program is where each host has treecache.
func (c Cache) Program() string { return filepath.Join(c.Dir, ProgramName) }

// OnHost reports whether this machine is one of the job's hosts.
func (c Cache) OnHost() bool {
	if owned.Private(c.Dir) != nil {
		return false
	}
	program, absent := os.Lstat(c.Program())
	return absent == nil && program.Mode().IsRegular() // see reserveDir
}

// lossFile appears when a host has been lost, and with it the directory that ranks would run this program from.
func (c Cache) lossFile() string { return filepath.Join(c.LauncherDir(), "lost") }

// NoteLoss tells later steps that a host has been lost.
func (c Cache) NoteLoss() { _ = os.Symlink("a host", c.lossFile()) } // it may be there already

// lacksHosts reports whether some host may not have the launch's directory.
func (c Cache) lacksHosts() bool {
	_, none := os.Lstat(c.lossFile())
	return c.Partial || c.away || none == nil
}

// Variables returns the settings that lead commands to c.
func (c Cache) Variables() []string {
	description, _ := json.Marshal(c) // never fails
	return append(job.PrefixSettings(c.Prefix), job.DirVariable+"="+c.Dir, cacheVariable+"="+string(description))
}

// Environ returns the environment for the user's command.
func (c Cache) Environ(command []string) []string {
	own := job.Fill(os.Environ(), c.Prefix)
	if line, err := cmdline.Parse(command); err == nil && wrapsFirst(line, nil, slices.Index(command, ExecMark)) && !c.OnHost() { // the launcher's own searches would try the prefix here, so it is left to the ranks' wrapper
		for i, setting := range os.Environ() {
			if name, _, _ := strings.Cut(setting, "="); slices.Contains(job.SearchPaths, name) {
				own[i] = setting
			}
		}
	}
	own = slices.DeleteFunc(own, func(setting string) bool { return strings.HasPrefix(setting, rank.OnStorageVariable+"=") }) // it may be of another cache
	// Settings for launchers go first, so that any of the user's own win.
	// HPE's mpiexec would copy the wrapper to every node, though each has its own.
	environ := slices.Concat([]string{"PALS_TRANSFER=false"}, own, c.Variables())
	// mpirun starts a daemon on each node, which loads most of Open MPI, so that is wrapped like a rank.
	if agent, ok := c.mpiAgent(c.LastingProgram()); c.OpenMPI && ok {
		return append([]string{orteAgent + "=" + agent + " orted", prteAgent + "=" + agent + " prted"}, environ...)
	}
	return environ
}

// wrapper returns the words that go before each program that is launched. They run `treecache exec`,
// which waits for the host's node, and then becomes the program.
func (c Cache) wrapper(options ...string) []string {
	options = append([]string{"--dir", c.Dir}, options...)
	if runs := job.RunsIn(os.Environ()); runs != "" {
		options = append(options, "--runs", string(runs))
	}
	for _, env := range c.OnStorage {
		options = append(options, "--on-storage", env)
	}
	if c.lacksHosts() {
		return slices.Concat(c.lateExec(), options, []string{"--"})
	}
	return slices.Concat([]string{c.Program(), "exec"}, options, []string{"--"})
}

// cachedWorkDir returns the directory of a line's ranks if the way there leads through a cache, where Slurm may not see it yet,
// and would fall back to /tmp. It leaves out a line with several programs, since each may have a directory of its own.
func (c Cache) cachedWorkDir(line cmdline.Line) string {
	switch {
	case len(line.Programs) > 1:
		return ""
	case line.Srun: // WorkDir misses an option that follows one such as --multi-prog
		return c.ifCached(line, cmp.Or(line.WorkDir, cmdline.SrunOption(line.Words(), "chdir")))
	default:
		return c.ifCached(line, line.WorkDir)
	}
}

// checkWorkDirs refuses an srun line with several programs if Slurm itself would have to enter a cache for one of them.
func (c Cache) checkWorkDirs(line cmdline.Line) error {
	if !line.Srun || len(line.Programs) < 2 {
		return nil
	}
	for _, at := range line.Programs {
		for _, dir := range line.WorkDirs(at) {
			if dir = c.ifCached(line, dir); dir != "" {
				return fmt.Errorf("Slurm cannot enter %q, and would start this step in /tmp; on a line with several programs, give each a real directory with --chdir", dir) //nolint:staticcheck // a name
			}
		}
	}
	return nil
}

// ifCached returns where a program starts for which a line names dir, or none, if the way there leads through a cache.
func (c Cache) ifCached(line cmdline.Line, dir string) string {
	closed := c.closedToSlurm()
	environ, moved := cmdline.Surroundings(line.Words(), job.Fill(os.Environ(), c.Prefix))
	if line.Srun {
		dir = cmp.Or(dir, SrunsDir(environ))
	}
	onTheWay := dir
	if (line.Srun || line.Flux) && !filepath.IsAbs(dir) {
		cwd, _ := syscall.Getwd()
		onTheWay = cmdline.From(cwd, moved)
		if dir = cmdline.From(onTheWay, dir); !climbsAfterName.MatchString(strings.TrimPrefix(dir, cwd)) {
			dir = filepath.Clean(dir)
		}
	}
	if !job.WithinAny(filepath.Clean(dir), closed) && !job.WithinAny(onTheWay, closed) {
		return ""
	}
	return dir
}

// climbsAfterName matches a path whose ".." may follow a symlink, so that only the kernel can shorten it.
var climbsAfterName = regexp.MustCompile(`[^./].*/\.\.(/|$)`)

// srunFiles are the variables that give srun the files of cmdline.Line.RelativeFiles.
var srunFiles = strings.Fields("SLURM_STDINMODE SLURM_STDOUTMODE SLURM_STDERRMODE SRUN_INPUT SRUN_OUTPUT SRUN_ERROR SLURM_TASK_PROLOG SLURM_TASK_EPILOG")

// wrapsFirst reports whether the wrapper is the first thing that a line's tasks run, if they run any.
// Mark is where the line has ExecMark, or -1, and parseErr what kept its program from being found.
func wrapsFirst(line cmdline.Line, parseErr error, mark int) bool {
	if mark < 0 {
		return parseErr == nil || errors.Is(parseErr, cmdline.ErrNoProgram)
	}
	return parseErr != nil || line.AllProgramsAre(ExecMark)
}

// Command returns what to run for the user's command, so that each rank waits for
// its node and enters it. Where that cannot be arranged, it warns of what is lost. For any
// other command than a launcher's, it puts the shims on this process's PATH.
func (c Cache) Command(command []string, warn func(format string, args ...any)) (argv []string, err error) {
	command = job.Fill(command, c.Prefix)
	if dirs, ok := os.LookupEnv("PATH"); ok && c.OnHost() { // for this process's own search for the launcher
		_ = os.Setenv("PATH", job.Fill([]string{dirs}, c.Prefix)[0]) // it was a valid value
	}
	if command, err = c.seekAsSrun(command); err != nil {
		return nil, err
	}
	perNode := false
	if c.CountsTasks {
		if command, perNode, err = countTasks(command); err != nil {
			return nil, err
		}
	}
	line, err := cmdline.Parse(command)
	workDir, mark := c.cachedWorkDir(line), slices.Index(command, ExecMark)
	if err := cmp.Or(c.checkSubmitters(command, append([]int{0, mark + 1}, line.Programs...)...), c.checkWorkDirs(line)); err != nil {
		return nil, err
	}
	if line.Srun && workDir != "" && !wrapsFirst(line, err, mark) {
		return nil, fmt.Errorf("Slurm cannot enter %q, and would start this step in /tmp; start it in a real directory, or have srun run the program directly", workDir) //nolint:staticcheck // a name
	}
	if mark > 0 && c.Remote && errors.Is(err, cmdline.ErrNoLauncher) {
		c.Partial = true // a task farm may use the mark's words at any time, also on a host that has rebooted by then
	}
	options := wrapperOptions(line, workDir, mark, perNode)
	if !line.Srun && err == nil {
		options = append(options, c.startDaemonsElsewhere(workDir != "")...)
	}
	wrapper := c.wrapper(options...)
	if workDir != "" && err == nil && wrapsFirst(line, nil, mark) {
		_ = os.Unsetenv("PWD") // the wrapper sets it, and a shell before that, such as a TaskProlog, would look it up on storage
	} else if line.WorkDir != "" && c.lacksHosts() && err == nil {
		holdBackPWD()
	}
	if workDir != "" && err == nil {
		command = c.startedOutside(workDir, command, line, mark)
		line, err = cmdline.Parse(command)
	}
	if err == nil && c.Namespaced && !line.Srun && !line.Flux {
		if !wrapsFirst(line, nil, mark) { // the agent would also wrap what the user has put before the mark
			return nil, fmt.Errorf("with a program before %s, workers that the ranks spawn would not see what is cached in place; leave the mark out", ExecMark)
		}
		for _, variable := range rank.SpawnAgentVariables {
			if agent, ok := c.spawnAgent(); ok && os.Getenv(variable) == "" {
				_ = os.Setenv(variable, agent) // it is a valid value
			}
		}
	}
	if mark >= 0 {
		if errors.Is(err, cmdline.ErrOwnPath) {
			return nil, err
		}
		for _, word := range command {
			if word == ExecMark {
				argv = append(argv, wrapper...)
			} else {
				argv = append(argv, word)
			}
		}
		return argv, nil
	}

	if line.Srun && !c.Remote && err == nil {
		warn("this shell is in no Slurm job, so only this machine has the cache, and ranks that srun starts elsewhere will fail; use sbatch or salloc")
	}
	if err == nil {
		return line.Wrap(wrapper), nil
	}
	if errors.Is(err, cmdline.ErrNoProgram) { // as in `srun --version`
		return command, nil
	}
	return c.unparsed(command, wrapper, err, warn)
}

// wrapperOptions returns what a rank's wrapper must know of its launcher's line, which has ExecMark at mark, or else -1.
func wrapperOptions(line cmdline.Line, workDir string, mark int, perNode bool) (options []string) {
	if workDir != "" {
		options = append(options, "--chdir", workDir)
	}
	if line.Srun && (mark < 0 || slices.Contains(line.Programs, mark)) {
		options = append(options, "--as-srun")
	}
	if perNode { // or a rank's own steps would inherit the count
		options = append(options, "--unset", perNodeVariable)
	}
	return options
}

// startedOutside returns a command whose launcher does not enter workDir, which is cached. Slurm would
// try that as root, whom the mount keeps out, and complain on every node.
func (c Cache) startedOutside(workDir string, command []string, line cmdline.Line, mark int) []string {
	if cwd, _ := syscall.Getwd(); line.Srun && workDir == cwd && job.WithinAny(cwd, c.Covered) && !strings.ContainsAny(cwd, `%\`) { // which srun would expand
		line = line.WithFilesFrom(cwd) // even its ordinary path keeps Slurm out
		command = line.Words()
	}
	if line.RelativeFiles || line.Srun && slices.ContainsFunc(srunFiles, func(name string) bool { return cmdline.IsRelativeFile(os.Getenv(name)) }) {
		command = line.In(filepath.Join("/", strings.TrimPrefix(workDir, c.Prefix)))
	} else if line.WorkDir != "" && mark < 0 || line.Srun && stepsAreChecked(workDir) {
		command = line.In("/")
	}
	return command
}

// unparsed is Command for one in which no rank's program was found, for the reason err.
func (c Cache) unparsed(command, wrapper []string, err error, warn func(format string, args ...any)) ([]string, error) {
	if errors.Is(err, cmdline.ErrNoLauncher) {
		if c.OnHost() {
			command = append(wrapper, command...) // a plain command on one of the job's hosts is a rank itself
		}
		if c.away || c.OnSite() && !c.Software { // it has no shims here, or no rank needs a wrapper
			return command, nil
		}
		if shims, _ := os.ReadDir(c.shims()); len(shims) > 0 || !c.Remote {
			// If it is a script that calls a launcher, the shim wraps those ranks.
			return command, os.Setenv("PATH", c.ShimPath+":"+os.Getenv("PATH"))
		}
	}
	remedy := fmt.Sprintf("%v; write %s before the ranks' program", err, ExecMark)
	if errors.Is(err, cmdline.ErrOwnPath) {
		remedy = err.Error()
	}
	switch {
	case c.Namespaced && !errors.Is(err, cmdline.ErrNoLauncher):
		return nil, errors.New("the ranks would not see what is cached in place: " + remedy)
	case c.Namespaced || c.Software:
		warn("the ranks that this command launches will read straight from storage, except for paths with the prefix: %s", remedy)
	case c.Partial && !c.OnSite():
		warn("ranks on hosts that are not ready will find no files under the prefix: %s", remedy)
	}
	return command, nil
}
