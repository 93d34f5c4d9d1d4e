package launch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/cmdline"
	"kestrel.example/treecache/internal/launch/hostlist"
	"kestrel.example/treecache/internal/launch/wrap"
	"kestrel.example/treecache/internal/site/handover"
	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/sys/mounttable"
	"kestrel.example/treecache/internal/sys/procfs"
	"kestrel.example/treecache/internal/sys/symlinks"
	"kestrel.example/treecache/internal/sys/timed"
)

// slurmstepd enters a task's directory while its real user is root, whom a centre's cache keeps out. It then starts the task in /tmp,
// and does not tell it which directory was meant. Only srun's host knows that, so srun's prolog holds the step until Slurm will no longer start it.
// A TaskProlog stops the task with no wait. But that is optional, since Slurm looks for it inside a step's container.

// refusalFile holds the reason why this process's step may not run, or is empty if that is meant to start in /tmp.
func refusalFile() string { return rpc.UserDir + "/refused-" + os.Getenv(stepVariable) }

// SrunProlog is run by srun. If the step's directory is in the cache, it sends the job's hosts a refusal, and fails the step.
// It sends an empty one for a step in /tmp, if CheckTaskInTmp would otherwise go by another directory.
func SrunProlog(ctx context.Context) error {
	handover.HastenForStep()
	step, err := stepOfParent()
	if err != nil || !step.refuse(ctx) {
		return err
	}
	// Slurm would start the tasks all the same, and only then kill them. To kill srun now would leave the step holding its CPUs.
	defer step.outwaitCredential(ctx)
	cancel := exec.CommandContext(ctx, step.commands+"/scancel", hookedStepID())
	return errors.Join(unix.Prlimit(os.Getppid(), unix.RLIMIT_LOCKS, &refusedMark, nil), cancel.Run())
}

// These find settings in what scontrol shows of Slurm's configuration.
var (
	ourTaskProlog  = regexp.MustCompile(`(?m)^TaskProlog .*/treecache/taskprolog$`)
	credentialLife = regexp.MustCompile(`cred_expire=(\d+)`)
)

// outwaitCredential returns once the step's hosts would refuse to start its tasks.
func (s hookedStep) outwaitCredential(ctx context.Context) {
	const clockSkew = 3
	shown, _ := exec.CommandContext(ctx, s.commands+"/scontrol", "show", "config").Output() // then Slurm's defaults count
	if ourTaskProlog.Match(shown) {
		return
	}
	seconds := 120
	if set := credentialLife.FindSubmatch(shown); set != nil {
		seconds, _ = strconv.Atoi(string(set[1])) // it is digits
	}
	fmt.Fprintf(os.Stderr, "treecache: srun ends in %d s, since Slurm would start the tasks if it went on sooner\n", seconds+clockSkew)
	time.Sleep(time.Duration(seconds+clockSkew) * time.Second) // not even Ctrl-C may end this
}

// refusedMark is set on a refused srun, as a limit that Linux ignores. A file could outlast that process.
var refusedMark = unix.Rlimit{Cur: 7, Max: 7}

// SrunEpilog is run by srun, and kills it if its step was refused, in case a short task has run and exited 0.
// It makes the check itself if the user has put another prolog in SrunProlog's place.
func SrunEpilog(ctx context.Context) error {
	step, err := stepOfParent()
	var mark unix.Rlimit
	if err := cmp.Or(err, unix.Getrlimit(unix.RLIMIT_LOCKS, &mark)); err != nil {
		return err
	}
	if mark == refusedMark || step.hasOwnProlog() && step.refuse(ctx) {
		// salloc would take SIGKILL for success.
		return errors.Join(unix.Prlimit(os.Getppid(), unix.RLIMIT_CORE, new(unix.Rlimit), nil), unix.Kill(os.Getppid(), unix.SIGABRT))
	}
	return nil
}

// A hookedStep is that of the srun which runs this process.
type hookedStep struct {
	srun procfs.Start
	// commands is the directory of Slurm's.
	commands string
}

func stepOfParent() (hookedStep, error) {
	program := procfs.Link(os.Getppid(), "exe")
	if !strings.Contains(filepath.Base(program), "srun") {
		return hookedStep{}, errors.New("this is not a child of srun; a centre's own SrunProlog or SrunEpilog must run treecache's by exec")
	}
	return hookedStep{procfs.StartOf(os.Getppid()), filepath.Dir(program)}, nil
}

func (s hookedStep) hasOwnProlog() bool {
	return job.Getenv(s.srun.Environ, "SLURM_PROLOG") != "" ||
		slices.ContainsFunc(componentsOf(s.srun), func(c cmdline.Component) bool { return c.Has("prolog") })
}

// refuse reports whether the step's directory, or a task's own input, is in the job's cache. If so, it has told the user and the job's hosts.
func (s hookedStep) refuse(ctx context.Context) bool {
	why, leavesForTmp := "", false
	tmp, _ := filepath.EvalSymlinks("/tmp") // Slurm itself needs that
	dirs := taskDirs(s.srun)
	if s.startsMPIDaemons() {
		dirs, leavesForTmp = nil, true
	}
	for _, dir := range dirs {
		if leadsIntoCache(dir) || s.isCoveredElsewhere(ctx, dir) {
			why = cannotEnter(dir).Error()
			break
		}
		resolved, _ := filepath.EvalSymlinks(dir) // only other hosts may have it
		leavesForTmp = leavesForTmp || resolved == tmp && job.Getenv(s.srun.Environ, "PWD") != "/tmp"
	}
	for _, component := range componentsOf(s.srun) {
		if input := cmp.Or(component.Options["input"], job.Getenv(s.srun.Environ, "SLURM_STDINMODE")); eachTasksFile.MatchString(input) {
			if err := checkInput(input); err != nil {
				why = err.Error()
			}
		}
	}
	if why == "" && leavesForTmp {
		_ = s.send(ctx, hookedStepID(), refusalFile(), "") // a host that lacks it goes by the task's PWD
	}
	if why == "" || !hasHolders(s.send(ctx, wrap.SchedulersJob(), refusalFile(), why)) {
		return false
	}
	fmt.Fprintln(os.Stderr, "treecache:", why)
	return true
}

// startsMPIDaemons reports whether the step is mpirun's. Its daemons may start in /tmp, since they enter the ranks' directory as the user.
func (s hookedStep) startsMPIDaemons() bool {
	line, _ := cmdline.Parse(s.srun.Command) // or else it has no program
	_, ranks := line.Split()
	return len(ranks) > 0 && slices.Contains(job.MPIDaemons, filepath.Base(ranks[0]))
}

// hookedStepID is JOB.STEP.
func hookedStepID() string { return wrap.SchedulersJob() + "." + os.Getenv(stepVariable) }

// isCoveredElsewhere asks the step's hosts whether the way to dir leads through one of their covers, if srun cannot see those itself.
func (s hookedStep) isCoveredElsewhere(ctx context.Context, dir string) bool {
	hosts, _ := hostlist.Parse(os.Getenv("SLURM_JOB_NODELIST")) // then they are asked
	if slices.Contains(hosts, hostlist.Host{Name: job.Getenv(s.srun.Environ, "SLURMD_NODENAME")}) {
		return false
	}
	var ends []string // the way's deepest points: each symlink, and the directory itself
	symlinks.Resolve(dir, func(step string) string {
		ends = append(slices.DeleteFunc(ends, func(end string) bool { return job.Within(step, end) }), step)
		target, _ := os.Readlink(step) // most are none
		return target
	})
	return slices.ContainsFunc(ends, func(end string) bool {
		return errors.Is(s.send(ctx, hookedStepID(), rpc.Covers+end+"/probe", ""), unix.ENOTDIR)
	})
}

// eachTasksFile matches a name that slurmstepd opens. Any other is opened by srun.
var eachTasksFile = regexp.MustCompile(`[^%]%\d*[utnN]`)

// hasHolders is given the result of send. That finds no directory on shared nodes, where the prefix is storage, which Slurm can enter.
// Any other failure, as for a node that is down, tells nothing.
func hasHolders(sending error) bool {
	j, none := rpc.ReadJob()
	return !errors.Is(sending, unix.ENOENT) || none == nil && j.ID == wrap.SchedulersJob()
}

// send writes a file on each host of a job or step.
func (s hookedStep) send(ctx context.Context, to, file, text string) error {
	fd, err := unix.MemfdCreate("text", unix.MFD_CLOEXEC)
	if err != nil {
		return err
	}
	content := os.NewFile(uintptr(fd), file)
	defer content.Close()
	if _, err := content.WriteString(text); err != nil {
		return err
	}
	send := exec.CommandContext(ctx, s.commands+"/sbcast", "--force", "--jobid", to, "/dev/stdin", file)
	send.Stdin = content
	said, err := send.CombinedOutput()
	switch {
	case strings.Contains(string(said), "Not a directory"):
		return unix.ENOTDIR
	case strings.Contains(string(said), "No such file or directory"):
		return unix.ENOENT
	}
	return err
}

// batchErrors finds where a script's errors go, in what scontrol shows of its job. Other components, or other tasks of an array, come after that.
var batchErrors = regexp.MustCompile(`(?s) BatchFlag=[1-9].*?
 +StdErr=([^
]*).*?
 +StdOut=([^
]*)`)

// CheckJobsDir fails if this host's job is meant to start in the cache, or has its input there.
func CheckJobsDir() error {
	j, err := rpc.ReadJob()
	return cmp.Or(err, checkInput(j.Input), checkWorkDir(j.WorkDir))
}

// outputPatience is less than the prolog gives RefuseScript, since that would be run again.
const outputPatience = 4 * time.Second

// RefuseScript is run before such a job starts, and puts the reason in its output if it has a batch script. It fails if Slurm does not answer.
func RefuseScript(ctx context.Context) error {
	j, _ := rpc.ReadJob() // then it has no directory
	shown, err := exec.CommandContext(ctx, "scontrol", "show", "job", j.ID).Output()
	files := batchErrors.FindStringSubmatch(string(shown))
	if files == nil {
		return err
	}
	_, _ = timed.Call(outputPatience, func() (int, error) { // the job is refused all the same
		file := cmp.Or(files[1], files[2])
		if leadsIntoCache(file) { // which takes no write, and answers nothing until the prolog has ended
			return 0, nil
		}
		output, err := os.OpenFile(file, os.O_WRONLY|os.O_APPEND|os.O_CREATE|unix.O_NONBLOCK, 0o600)
		if err != nil {
			return 0, err
		}
		defer output.Close()
		return fmt.Fprintln(output, "treecache:", CheckJobsDir())
	})
	return nil
}

// shellDirVariable is set by the packaged TaskProlog to the PWD that the task has from srun.
const shellDirVariable = "TASK_PWD"

// CheckTaskInTmp is run by a task that is in /tmp, and fails if that was meant to start in the cache.
func CheckTaskInTmp() error {
	title := strings.Join(procfs.StartOf(os.Getppid()).Command, " ")        // which is still slurmstepd's
	if os.Getenv(stepVariable) == "" || strings.Contains(title, ".batch") { // a script has that variable if a task submitted it
		return CheckJobsDir()
	}
	why, err := os.ReadFile(refusalFile())
	if err != nil { // srun had its own --prolog, or could not see this host's covers
		return checkWorkDir(os.Getenv(shellDirVariable))
	} else if len(why) > 0 {
		return errors.New(string(why))
	}
	return nil
}

func componentsOf(srun procfs.Start) []cmdline.Component {
	return cmdline.Components(slices.Concat([]string{"srun"}, srun.Command[min(1, len(srun.Command)):]))
}

// taskDirs returns the directory of each of a step's components.
func taskDirs(srun procfs.Start) (dirs []string) {
	dir := wrap.SrunsDir(srun.Environ)
	for _, component := range componentsOf(srun) {
		if dir = cmp.Or(component.Options["chdir"], dir); !filepath.IsAbs(dir) {
			dir = srun.Dir + "/" + dir
		}
		dirs = append(dirs, dir)
	}
	return dirs
}

// checkWorkDir fails if Slurm cannot enter dir because of the cache.
func checkWorkDir(dir string) error {
	if !leadsIntoCache(dir) {
		return nil
	}
	return cannotEnter(dir)
}

func cannotEnter(dir string) error {
	return fmt.Errorf("a task cannot start in %q, since Slurm cannot enter the cache and would use /tmp: "+
		"change directory in the task itself, as in `srun --chdir=/ env --chdir=DIR PROGRAM`", filepath.Clean(dir))
}

// checkInput fails if Slurm cannot open a task's standard input because of the cache.
func checkInput(file string) error {
	if !filepath.IsAbs(file) || !leadsIntoCache(file) {
		return nil
	}
	return fmt.Errorf("Slurm cannot open %q as standard input, since it cannot enter the cache: "+ //nolint:staticcheck // a name
		"have the task open it, as in `PROGRAM <FILE`", file)
}

// leadsIntoCache reports whether the way to path leads through the prefix, or through one of this host's covers. It looks into neither.
func leadsIntoCache(path string) (leads bool) {
	closed := []string{rpc.Prefix}
	mounts, _ := mounttable.Read(nil) // without /proc nothing runs
	for _, m := range mounts {
		if strings.HasPrefix(m.Source, rpc.SourcePrefix) {
			closed = append(closed, m.Mountpoint)
		}
	}
	symlinks.Resolve(path, func(step string) (target string) {
		if leads = leads || job.WithinAny(step, closed); !leads {
			target, _ = os.Readlink(step) // most are none
		}
		return target
	})
	return leads
}
