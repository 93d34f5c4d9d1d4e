package supervisor

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/sys/procfs"
)

// `treecache exec` names only a directory. If two jobs are given the same one, the ranks of the
// second must not join the first one's node, which has another snapshot. These symlinks tell them apart.
const (
	// tenantName leads to the tenant of the running node.
	tenantName = "job"
	// rivalName appears when another job has wanted the directory, and the scheduler does not tell the two apart.
	rivalName = "rival"
	// lineageName lists the running node's process and the ancestors that it began with.
	lineageName = "lineage"
	// unheardName appears once nothing reads the running node's messages.
	unheardName = "unheard"
)

var errTaken = errors.New("another job is running there; give each job its own --dir")

// A tenant is a job that wants a directory.
type tenant struct {
	// plan tells it from every other, and scheduled is the scheduler's ID for it, or "".
	plan, scheduled string
}

func tenantOf(spec *job.Spec) tenant {
	return tenant{fmt.Sprint(spec.Key.Number("tenant")), job.SchedulersJob(os.Environ())}
}

func tenantIn(dir job.Dir) (t tenant) {
	text, _ := os.Readlink(filepath.Join(string(dir), tenantName)) // the node may be just starting
	t.plan, t.scheduled, _ = strings.Cut(text, " ")
	return t
}

// isOtherThan reports whether the scheduler knows t as another job than the one with that ID.
func (t tenant) isOtherThan(scheduled string) bool {
	return t.scheduled != "" && scheduled != "" && t.scheduled != scheduled
}

// claim takes dir for t. If another job has it, it sees to it that t's ranks do not start there.
func (t tenant) claim(dir job.Dir) (*home, error) {
	h, err := claim(dir)
	if err == nil {
		if err := errors.Join(os.Symlink(t.plan+" "+t.scheduled, h.path(tenantName)), os.Symlink(lineageOf(os.Getpid()), h.path(lineageName))); err != nil {
			return nil, errors.Join(err, h.release(false))
		}
		go markUnheard(dir, int32(unix.Stderr))
	} else if first := tenantIn(dir); errors.Is(err, errTaken) && first.plan != t.plan && !first.isOtherThan(t.scheduled) {
		_ = os.Symlink(t.plan, filepath.Join(string(dir), rivalName)) // it may be there already
	}
	return h, err
}

// checkTenant returns an error unless the node in dir can only be that of this process's job.
func checkTenant(dir job.Dir) error {
	if first := tenantIn(dir); first.isOtherThan(job.SchedulersJob(os.Environ())) {
		return fmt.Errorf("the node in %q is that of job %s; give each job its own --dir", dir, first.scheduled)
	}
	if mayBeLeftOver(dir) {
		if _, heard := os.Lstat(filepath.Join(string(dir), unheardName)); heard == nil {
			return fmt.Errorf("the node in %q has lost the command that started it, and so may be an earlier job's; end that node, or give each job its own --dir. "+
				"A node that is to outlive its ssh needs 2>FILE", dir)
		}
		time.Sleep(startGrace) // in which this job's own node would come
	}
	if _, none := os.Lstat(filepath.Join(string(dir), rivalName)); none == nil {
		return fmt.Errorf("two jobs were given %q, so its node may be the other's; end that node, or give each job its own --dir", dir)
	}
	return nil
}

// markUnheard waits until the pipe or socket fd has lost its reader. A node that is meant to outlive its starter writes to a file, which has none to lose.
func markUnheard(dir job.Dir, fd int32) {
	watched := []unix.PollFd{{Fd: fd}}
	for watched[0].Revents == 0 {
		if _, err := unix.Poll(watched, -1); err != nil && !errors.Is(err, unix.EINTR) {
			return
		}
	}
	_ = os.Symlink(unheardName, filepath.Join(string(dir), unheardName)) // the node may have ended
}

// mayBeLeftOver reports whether the node in dir has outlived whatever started it, as it does if only its ssh is killed.
func mayBeLeftOver(dir job.Dir) bool {
	var pid int
	began, _ := os.Readlink(filepath.Join(string(dir), lineageName)) // an agent's node has none
	if _, err := fmt.Sscan(began, &pid); err != nil {
		return false
	}
	return began != lineageOf(pid)
}

func lineageOf(pid int) (lineage string) {
	for ; pid > 0; pid = procfs.ID(pid).Parent() {
		lineage += fmt.Sprint(pid, " ")
	}
	return lineage
}
