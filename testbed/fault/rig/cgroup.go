package rig

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/moby/sys/mountinfo"
)

// A cgroup is a directory of the version 2 hierarchy. It holds all of a machine's
// processes, however they were started, and pauses them in a way that no signal undoes.
type cgroup string

// ownCgroup returns this process's.
func ownCgroup() (cgroup, error) {
	mounts, err := mountinfo.GetMounts(mountinfo.FSTypeFilter("cgroup2"))
	if len(mounts) == 0 {
		return "", errors.Join(errors.New("the harness needs cgroup2 mounted"), err)
	}
	text, err := os.ReadFile("/proc/self/cgroup")
	_, path, _ := strings.Cut("\n"+string(text), "\n0::")
	return cgroup(filepath.Join(mounts[0].Mountpoint, strings.TrimSpace(path))), err
}

func (c cgroup) child() (cgroup, error) {
	dir, err := os.MkdirTemp(string(c), "tcfault")
	return cgroup(dir), err
}

// start starts cmd in c.
func (c cgroup) start(cmd *exec.Cmd) error {
	dir, err := os.Open(string(c))
	if err != nil {
		return err
	}
	defer dir.Close()
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = &syscall.SysProcAttr{}
	}
	cmd.SysProcAttr.UseCgroupFD, cmd.SysProcAttr.CgroupFD = true, int(dir.Fd())
	return cmd.Start()
}

func (c cgroup) set(name, value string) error {
	return os.WriteFile(filepath.Join(string(c), "cgroup."+name), []byte(value), 0)
}

func (c cgroup) get(name string) string {
	text, _ := os.ReadFile(filepath.Join(string(c), "cgroup."+name)) // one that is gone is empty
	return string(text)
}

func (c cgroup) processes() (pids []int) {
	for word := range strings.FieldsSeq(c.get("procs")) {
		pid, _ := strconv.Atoi(word)
		pids = append(pids, pid)
	}
	return pids
}

// remove kills every process in c and below it, waits until they have gone, and removes c.
func (c cgroup) remove() error {
	err := c.set("kill", "1")
	for deadline := time.Now().Add(readyLimit); strings.Contains(c.get("events"), "populated 1"); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			return fmt.Errorf("processes %v outlived SIGKILL by %v", c.processes(), readyLimit)
		}
	}
	children, _ := filepath.Glob(string(c) + "/tcfault*") // the pattern is sound
	for _, child := range children {
		err = errors.Join(err, cgroup(child).remove())
	}
	return errors.Join(err, os.Remove(string(c)))
}
