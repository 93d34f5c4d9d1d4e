package helper

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/sys/procfs"
)

// cover shows cached in place of dir. If the job has its own namespace, it does so in the machine's too, where ssh may start the job's workers.
func (h *helper) cover(t *tenant, cached, dir *os.File) error {
	inJob := *h.inJob.Load()
	path, err := inJob.pathOf(dir)
	switch {
	case err != nil:
		return err
	case !h.Job.Config.Serves(path):
		return fmt.Errorf("%q is not under a mount that %s lists", path, ConfigFile)
	case job.Holds(path, h.Job.Needs...):
		return fmt.Errorf("the scheduler needs files under %q", path)
	case deviceOf(cached) != t.device || deviceOf(dir) == t.device:
		return errors.New("a cover shows a directory of the cache over one of storage")
	case t.hold != nil:
		return errors.New("the launch is over")
	case len(slices.DeleteFunc(slices.Clone(t.covers), func(c cover) bool { return c.in != inJob })) == mostCovers:
		return fmt.Errorf("at most %d directories can be served in place", mostCovers)
	}
	beneath, err := fileOf(unix.FcntlInt(dir.Fd(), unix.F_DUPFD_CLOEXEC, 0))
	if err != nil {
		return err
	}
	if err := h.addCover(cover{path: path, beneath: beneath, in: inJob}, cached); err != nil || inJob.file == nil {
		return err
	}
	outside, err := h.openAsUser(path)
	if err != nil {
		return nil //nolint:nilerr // the user cannot reach it outside the job's namespace
	}
	if name, _ := (namespace{}).pathOf(outside); name != path || deviceOf(outside) != deviceOf(dir) { // it is another directory, or the cover has spread
		return outside.Close()
	}
	return h.addCover(cover{path: path, beneath: outside}, cached)
}

// addCover gives c its mount, and takes its files over.
func (h *helper) addCover(c cover, cached *os.File) error {
	t := h.tenant.Load()
	err := h.inJob.Load().do(func() (err error) {
		c.mount, err = copyOf(procfs.ByDescriptor(cached))
		return err
	})
	if err == nil && c.in != *h.inJob.Load() { // or the other cover's gate would spread to it, and nothing can be mounted on a gate
		err = unix.MountSetattr(int(c.mount.Fd()), "", unix.AT_EMPTY_PATH, &unix.MountAttr{Propagation: unix.MS_PRIVATE})
	}
	if err == nil {
		// It is listed first, so that whoever meets the cover can get beneath it. The kernel
		// refuses a directory from another namespace, where its path could be anything.
		h.tenant.Store(&tenant{t.owner, t.device, t.connection, append(slices.Clip(t.covers), c), nil})
		err = c.in.attach(c.mount, c.beneath)
	}
	if err != nil {
		h.tenant.Store(t)
		c.close()
		return err
	}
	mark := rpc.Covers + c.path // it takes the place of those for covers below this one
	return errors.Join(os.RemoveAll(mark), os.MkdirAll(filepath.Dir(mark), 0o755), os.WriteFile(mark, nil, 0o600))
}

func (n namespace) pathOf(f *os.File) (path string, err error) {
	err = n.do(func() (err error) {
		path, err = os.Readlink(procfs.ByDescriptor(f))
		return err
	})
	return path, err
}

// openAsUser has a process of the user's walk to a directory in the machine's namespace. The user could make it end anywhere.
func (h *helper) openAsUser(path string) (*os.File, error) {
	argv := h.Job.AsUser("/bin/sh", "-c", `cd -P "$0" && echo && read -r _`, path)
	c := &exec.Cmd{Path: argv[0], Args: argv, Dir: "/"}
	_, inErr := c.StdinPipe()
	arrived, outErr := c.StdoutPipe()
	if err := cmp.Or(inErr, outErr); err != nil {
		return nil, err
	}
	if err := c.Start(); err != nil {
		return nil, err
	}
	defer func() { _, _ = c.Process.Kill(), c.Wait() }()
	if _, err := bufio.NewReader(arrived).ReadByte(); err != nil {
		return nil, err
	}
	return fileOf(unix.Open(procfs.Path(c.Process.Pid, "cwd"), unix.O_PATH|unix.O_CLOEXEC, 0))
}
