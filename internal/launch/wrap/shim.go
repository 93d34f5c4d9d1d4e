package wrap

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/cmdline"
	"kestrel.example/treecache/internal/sys/owned"
)

// launchers are the programs for which a script finds a shim on its PATH. A shim is
// this program under that name, and wraps the ranks as `treecache run` would.
var launchers = cmdline.Launchers()

// submitters have shims too, since they hand the environment to a later job, which must
// not look for programs in this one's directories. Anybody can make those again.
var submitters = []string{"sbatch", "salloc", "qsub"}

// checkSubmitters refuses a command that names a submitter by its path at one of those places, and so passes its shim.
func (c Cache) checkSubmitters(command []string, places ...int) error {
	for i, word := range command {
		if name := filepath.Base(word); slices.Contains(places, i) && name != word && slices.Contains(submitters, name) && !c.OnSite() {
			return fmt.Errorf("%q would give its job paths under a prefix that ends with this launch; write plain %s", word, name)
		}
	}
	return nil
}

func (c Cache) shims() string { return filepath.Join(c.LauncherDir(), "bin") }

// MakeShims makes one for each launcher and submitter that this machine has.
func (c *Cache) MakeShims(program string) error {
	var err error
	if c.ShimPath, err = job.ThroughSelf(c.shims()); err != nil {
		return err
	}
	err = os.Mkdir(c.shims(), 0o700)
	for _, name := range slices.Concat(launchers, submitters) {
		if _, absent := exec.LookPath(name); absent == nil && err == nil {
			err = os.Symlink(program, filepath.Join(c.shims(), name))
		}
	}
	return err
}

// MakeHostShims makes those in job.HostShims. They leave out mpirun, by whose path programs find the rest of MPI.
// Launchers is the launcher's own Cache, and workerLauncher the scheduler's program by which ranks can launch others, or "".
// The shims are hard links, so that one keeps its name when a rank resolves its path.
func (c Cache) MakeHostShims(spec *job.Spec, launchers Cache, workerLauncher string) error {
	names := job.Submitters()
	if workerLauncher != "" && launchers.Namespaced { // or its workers would read live storage for a tree in place
		names = append(names, workerLauncher)
	}
	if len(names) == 0 || spec.Lasting || spec.SitePrefix && !launchers.Software {
		return nil
	}
	note := shimNote{Cache: launchers}
	note.Cache.Partial = true // it was described before any host was ready
	err := cmp.Or(note.write(c.Dir), os.Mkdir(c.Dir+job.HostShims, 0o700))
	for _, name := range names {
		err = cmp.Or(err, os.Link(c.Program(), filepath.Join(c.Dir, job.HostShims, name)))
	}
	return err
}

// KeepShims is for a process that is about to enter a user namespace. From there, /proc with hidepid does not
// show the launcher through which PATH leads to the shims. So it has PATH lead there through this process too.
func KeepShims() error {
	first, _, _ := strings.Cut(os.Getenv("PATH"), ":")
	if !job.ShimDir.MatchString(first) {
		return nil
	}
	if _, err := os.Stat(first); err != nil {
		return nil // they are those of a launch that has ended
	}
	own, err := job.ThroughSelf(filepath.Clean(first))
	return cmp.Or(err, os.Setenv("PATH", own+":"+os.Getenv("PATH")))
}

// IsShim reports whether this process is a shim.
func IsShim() bool {
	return slices.Contains(slices.Concat(launchers, submitters), filepath.Base(os.Args[0]))
}

// A shimNote lies beside the shims, since a script or rank need not pass them the variables that describe the cache.
type shimNote struct {
	Cache Cache
	// Real gives the program that each stood for at the start.
	Real map[string]string
}

func shimNoteIn(dir string) string { return filepath.Join(dir, "shims.json") }

func (n shimNote) write(dir string) error {
	text, _ := json.Marshal(n) // never fails
	return os.WriteFile(shimNoteIn(dir), text, 0o600)
}

// describeToShims writes the shimNote. Call it before the shims are on PATH.
func (c Cache) describeToShims() error {
	note := shimNote{c, map[string]string{}}
	for _, name := range slices.Concat(launchers, submitters) {
		note.Real[name], _ = exec.LookPath(name) // or else it has no shim
	}
	return note.write(c.LauncherDir())
}

// LeaveShims takes all shims off PATH, and returns the real command that this shim stands for. With that it returns the
// cache whose ranks it launches, or false if the shim was inherited from another job or is a submitter.
func LeaveShims() (command []string, c Cache, wraps bool, err error) {
	name := filepath.Base(os.Args[0])
	self, _ := exec.LookPath(os.Args[0]) // with none, there is no note
	var note shimNote
	if dir := filepath.Dir(filepath.Clean(self)); job.ShimDir.MatchString(dir) && owned.Private(filepath.Dir(dir)) == nil {
		text, _ := os.ReadFile(shimNoteIn(filepath.Dir(dir)))
		wraps = json.Unmarshal(text, &note) == nil && note.Cache.locate()
	}
	if wraps {
		if err := note.Cache.BecomeItsBuild(); err != nil {
			return nil, c, false, err
		}
	}
	c, command = note.Cache, append([]string{name}, os.Args[1:]...)
	if !slices.ContainsFunc(filepath.SplitList(os.Getenv("PATH")), job.ShimDir.MatchString) { // its caller has found it on a PATH that it has not passed on
		command[0] = cmp.Or(note.Real[name], name)
	}
	dropFromPath(job.ShimDir.MatchString)
	if slices.Contains(submitters, name) || name == "flux" && cmdline.LeavesFlux(command) {
		return command, c, false, leaveJob(cmp.Or(c.Prefix, os.Getenv(job.PrefixVariable)), command)
	}
	if _, err := cmdline.Parse(command); errors.Is(err, cmdline.ErrNoLauncher) { // as for `flux jobs`
		return command, c, false, nil
	}
	now := SchedulersJob()
	namesJob := func(word string) bool { return strings.HasPrefix(word, "--jobid") }
	if name == "srun" && c.Job != "" && now == "" && !slices.ContainsFunc(command, namesJob) { // it makes a new job
		return command, c, false, leaveJob(c.Prefix, command)
	}
	return command, c, wraps && (c.Job == "" || now == "" || now == c.Job), nil
}

func dropFromPath(drop func(dir string) bool) {
	if dirs, ok := os.LookupEnv("PATH"); ok {
		_ = os.Setenv("PATH", strings.Join(slices.DeleteFunc(filepath.SplitList(dirs), drop), ":")) // it was a valid value
	}
}

// leaveJob takes all that leads to this job's cache out of the environment, command and the working directory.
func leaveJob(prefix string, command []string) error {
	workDir, _ := os.Getwd() // with none, the submitter says so
	dropFromPath(func(dir string) bool { return job.Within(dir, prefix+job.RankDir) })
	ours := append(strings.Fields(os.Getenv(job.AddedVariable)),
		job.AddedVariable, job.MovedVariable, job.PrefixVariable, job.GivenInVariable, job.NodeVariable, job.DirVariable, cacheVariable)
	moved := filepath.SplitList(os.Getenv(job.MovedVariable))
	plain := func(word string) string {
		if prefix == "" || prefix == job.SitePrefix { // which later jobs have too, with another view
			dirs := strings.Split(word, ":")
			for i, dir := range dirs {
				if slices.Contains(moved, dir) {
					dirs[i] = strings.TrimPrefix(dir, job.SitePrefix)
				}
			}
			return strings.Join(dirs, ":")
		}
		return strings.NewReplacer(prefix+job.ScriptsDir, "", prefix, "").Replace(word)
	}
	for _, setting := range os.Environ() {
		name, value, _ := strings.Cut(setting, "=")
		if slices.Contains(ours, name) || (name == orteAgent || name == prteAgent) && strings.Contains(value, ProgramName+" exec ") {
			_ = os.Unsetenv(name)
		} else {
			_ = os.Setenv(name, plain(value)) // it fails only for one with no name
		}
	}
	for i, word := range command {
		command[i] = plain(word)
	}
	if plain(workDir) != workDir {
		return os.Chdir(plain(workDir) + "/")
	}
	return nil
}
