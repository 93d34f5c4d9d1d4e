package launch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/door"
	"kestrel.example/treecache/internal/front/mount"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/cmdline"
)

// slurmstepd enters a task's directory while its real user is root, whom a centre's cache keeps out. It then starts the task in /tmp,
// and does not tell it which directory was meant. Only srun's host knows that, and only a task's own prolog can stop the task.

// refusalFile holds the reason why this process's step may not run, or is empty if that is meant to start in /tmp.
func refusalFile() string { return door.UserDir + "/refused-" + os.Getenv(stepVariable) }

// SrunProlog is run by srun. If the step's directory is in the cache, it sends the job's hosts a refusal.
// It sends an empty one for a step in /tmp, if CheckTaskInTmp would otherwise go by another directory.
func SrunProlog(ctx context.Context) error {
	program, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", os.Getppid()))
	if !strings.Contains(filepath.Base(program), "srun") {
		return errors.New("this is not a child of srun; a centre's own SrunProlog must run treecache's by exec")
	}
	srun := mount.StartOf(os.Getppid())
	var why error
	leavesForTmp := false
	for _, dir := range taskDirs(srun) {
		if why = checkWorkDir(dir); why != nil {
			break
		}
		resolved, _ := filepath.EvalSymlinks(dir) // only other hosts may have it
		leavesForTmp = leavesForTmp || resolved == "/tmp" && job.Getenv(srun.Environ, "PWD") != "/tmp"
	}
	if why == nil && !leavesForTmp {
		return nil
	}
	fd, err := unix.MemfdCreate("refusal", unix.MFD_CLOEXEC)
	if err != nil {
		return errors.Join(why, err)
	}
	refusal := os.NewFile(uintptr(fd), "a refusal")
	defer refusal.Close()
	if why != nil {
		_, err = refusal.WriteString(why.Error())
	}
	send := exec.CommandContext(ctx, filepath.Dir(program)+"/sbcast", "--force", "--jobid", schedulersJob(), "/dev/stdin", refusalFile())
	send.Stdin = refusal
	_ = send.Run() // it fails on shared nodes, where the prefix is storage, which Slurm can enter
	return err
}

// shellDirVariable is set by the packaged TaskProlog to the PWD that the task has from srun.
const shellDirVariable = "TASK_PWD"

// CheckTaskInTmp is run by a task that is in /tmp, and fails if that was meant to start in the cache.
func CheckTaskInTmp() error {
	title := strings.Join(mount.StartOf(os.Getppid()).Command, " ")         // which is still slurmstepd's
	if os.Getenv(stepVariable) == "" || strings.Contains(title, ".batch") { // a script has that variable if a task submitted it
		j, err := door.ReadJob()
		return cmp.Or(err, checkWorkDir(j.WorkDir))
	}
	why, err := os.ReadFile(refusalFile())
	if err != nil { // srun had its own --prolog, or could not see this host's covers
		return checkWorkDir(os.Getenv(shellDirVariable))
	} else if len(why) > 0 {
		return errors.New(string(why))
	}
	return nil
}

// taskDirs returns the directory of each of a step's components.
func taskDirs(srun mount.Start) (dirs []string) {
	dir := job.Getenv(srun.Environ, remoteDirVariable)
	for i, word := range srun.Command {
		if i > 0 && word != ":" { // which begins another component
			continue
		}
		line, _ := cmdline.Parse(slices.Concat([]string{"srun"}, srun.Command[i+1:])) // its options are known up to any error
		if dir = cmp.Or(line.WorkDir, dir); !filepath.IsAbs(dir) {
			dir = srun.Dir + "/" + dir
		}
		dirs = append(dirs, dir)
	}
	return dirs
}

// checkWorkDir fails if the way to dir leads through the prefix, or through one of this host's covers.
func checkWorkDir(dir string) error {
	closed := []string{door.Prefix}
	mounts, err := mountinfo.GetMounts(func(m *mountinfo.Info) (skip, stop bool) {
		return !strings.HasPrefix(m.Source, door.SourcePrefix), false
	})
	for _, m := range mounts {
		closed = append(closed, m.Mountpoint)
	}
	at := "/"
	for name := range strings.SplitSeq(dir, "/") {
		if at = filepath.Join(at, name); !job.WithinAny(at, closed) {
			resolved, _ := filepath.EvalSymlinks(at) // only other hosts may have it
			at = cmp.Or(resolved, at)
		}
		if job.WithinAny(at, closed) {
			return fmt.Errorf("a task cannot start in %q, since Slurm cannot enter the cache and would use /tmp: "+
				"change directory in the task itself, as in `srun --chdir=/ env --chdir=DIR PROGRAM`", filepath.Clean(dir))
		}
	}
	return err
}
