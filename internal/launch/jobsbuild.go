package launch

import (
	"cmp"
	"fmt"
	"os"
	"strings"
	"syscall"

	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/sys/procfs"
)

// A job's listeners serve only their own build. If the centre replaces its program under a job, the job's commands go on with the old one.

// jobsBuild is a copy of the program that this host's listener runs.
const jobsBuild = rpc.UserDir + "/treecache"

// listenersProgram returns the link in /proc to that program, or "" if no listener of this user's is in sight.
func listenersProgram(helper int) string {
	for _, p := range procfs.Processes() {
		if p.Parent != helper || int(p.UID) != os.Getuid() {
			continue
		}
		if strings.HasSuffix(procfs.Read(p.ID, "cmdline"), "\x00site\x00"+rpc.ListenerCommand+"\x00") {
			return procfs.Path(p.ID, "exe")
		}
	}
	return ""
}

// BecomeJobsBuild starts this command again in that build, if this program has taken its place. Otherwise it returns nil.
func BecomeJobsBuild() error {
	j, _ := rpc.ReadJob() // most machines have none
	if j.Holder == 0 {
		return nil
	}
	exe := listenersProgram(j.Holder)
	theirPath, _ := os.Readlink(exe) // it may have ended
	ownPath, _ := os.Executable()
	theirs, _ := os.Stat(exe)
	own, _ := os.Stat(ownProgram)
	if theirs == nil || strings.TrimSuffix(theirPath, " (deleted)") != ownPath || os.SameFile(theirs, own) {
		return nil
	}
	err := copyJobsBuild(exe)
	if err == nil {
		err = syscall.Exec(jobsBuild, os.Args, os.Environ())
	}
	return fmt.Errorf("run the treecache that this job began with: %w", err)
}

// copyJobsBuild takes turns with other commands, since there is room for only one copy.
func copyJobsBuild(exe string) error {
	turn, err := os.Open(rpc.UserDir)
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
	program, err := os.ReadFile(exe)
	if err := cmp.Or(err, os.WriteFile(jobsBuild+".new", program, 0o700)); err != nil { //nolint:gosec // a program
		return err
	}
	return os.Rename(jobsBuild+".new", jobsBuild)
}
