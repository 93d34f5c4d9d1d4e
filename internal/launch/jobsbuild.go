package launch

import (
	"cmp"
	"fmt"
	"os"
	"strings"
	"syscall"

	"kestrel.example/treecache/internal/door"
)

// A job's listeners serve only their own build. If the centre replaces its program under a job, the job's commands go on with the old one.

// listenerLink leads to the program that this host's listener runs, and jobsBuild is a copy of that.
const listenerLink, jobsBuild = door.UserDir + "/listener", door.UserDir + "/treecache"

func linkOwnBuild() error {
	_ = os.Remove(listenerLink) // this may be the first listener
	return os.Symlink(fmt.Sprintf("/proc/%d/exe", os.Getpid()), listenerLink)
}

// BecomeJobsBuild starts this command again in that build, if this program has taken its place. Otherwise it returns nil.
func BecomeJobsBuild() error {
	exe, _ := os.Readlink(listenerLink) // most machines have none
	theirPath, _ := os.Readlink(exe)    // likewise
	ownPath, _ := os.Executable()
	theirs, _ := os.Stat(exe)
	own, _ := os.Stat(ownProgram)
	if theirs == nil || strings.TrimSuffix(theirPath, " (deleted)") != ownPath || os.SameFile(theirs, own) {
		return nil
	}
	err := copyJobsBuild()
	if err == nil {
		err = syscall.Exec(jobsBuild, os.Args, os.Environ())
	}
	return fmt.Errorf("run the treecache that this job began with: %w", err)
}

// copyJobsBuild takes turns with other commands, since there is room for only one copy.
func copyJobsBuild() error {
	turn, err := os.Open(door.UserDir)
	if err != nil {
		return err
	}
	defer turn.Close()
	if err := syscall.Flock(int(turn.Fd()), syscall.LOCK_EX); err != nil {
		return err
	}
	if _, none := os.Stat(jobsBuild); none == nil {
		return nil
	}
	program, err := os.ReadFile(listenerLink)
	if err := cmp.Or(err, os.WriteFile(jobsBuild+".new", program, 0o700)); err != nil { //nolint:gosec // a program
		return err
	}
	return os.Rename(jobsBuild+".new", jobsBuild)
}
