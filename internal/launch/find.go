package launch

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"strconv"
	"strings"

	"kestrel.example/treecache/internal/launch/hosts"
	"kestrel.example/treecache/internal/launch/wrap"
	"kestrel.example/treecache/internal/sys/owned"
	"kestrel.example/treecache/internal/sys/procfs"
)

// An Allocation is the machines that a job has.
type Allocation = hosts.Allocation

// Find is hosts.Find, for a command that is to start a cache.
func Find(ctx context.Context, hostFile string, shellCommand []string) (Allocation, error) {
	a, err := hosts.Find(ctx, hostFile, shellCommand)
	if err == nil && hostFile == "" {
		err = checkNotInScript(a)
	}
	return a, err
}

// checkNotInScript refuses a new cache to a command that has come without its variables to a host of a running script's. It may be
// a step of that script, for which a second cache would show another view. Nothing proves that, so it cannot join either.
func checkNotInScript(a Allocation) error {
	const running, ownCache = "a script's cache is running on this machine, and ", ", or for a cache of its own add --hosts <(hostname)"
	step, id := taskStep(), os.Getenv("SLURM_JOB_ID")
	switch {
	case a.IsDefault && os.Getenv("SSH_CONNECTION") != "" && servesScript(func(s AgentSettings) bool { return s.OwnPrefix }):
		return errors.New(running + "ssh has not passed on the variables that lead to it; " +
			"in that script, write `treecache run -- ssh HOST " + wrap.ExecMark + " PROGRAM`" + ownCache)
	case step == "":
		return nil
	case servesScript(func(s AgentSettings) bool { // but launches that are each a task are side by side
		return s.Variables["SLURM_JOB_ID"] == id && s.Step != step && (s.Started || s.Step == "") && slices.ContainsFunc(s.Had, isUnset)
	}):
		return errors.New(running + "srun has not passed on the variable that leads to it; add TREECACHE_CACHE to srun's --export" + ownCache)
	}
	return nil
}

// usualVariables come from a login or from sbatch. A task that lacks one which its job has was started by an srun that keeps variables back.
var usualVariables = []string{"ENVIRONMENT", "HOME", "LANG", "LOGNAME", "SHELL", "TERM", "USER"}

func isUnset(name string) bool { return os.Getenv(name) == "" }

// taskStep returns the number of the step of which this process is a task. It is "" in a batch script, and in the shell of salloc.
func taskStep() string {
	if _, err := strconv.ParseUint(os.Getenv(stepVariable), 10, 31); err != nil { // Slurm's own steps have the highest numbers, or negative ones
		return ""
	}
	return os.Getenv(stepVariable)
}

// servesScript reports whether this machine has an agent of the user's that matches, for a command on named hosts whose ranks need not be wrapped.
func servesScript(match func(AgentSettings) bool) bool {
	return slices.ContainsFunc(procfs.Others(), func(pid int) bool {
		s, isAgent := settingsOf(pid)
		return isAgent && !s.AllWrapped && !s.Lasting && match(s)
	})
}

// settingsOf returns those of a process that is the user's agent on a named host, for a launch that has not finished.
func settingsOf(pid int) (settings AgentSettings, ok bool) {
	// Another program's command line is behind a lock that its call on a mount may hold. A listener starts its agents as "exe".
	if name := procfs.Read(pid, "comm"); name != "treecache\n" && name != "exe\n" {
		return settings, false
	}
	words := strings.Split(strings.TrimSuffix(procfs.Read(pid, "cmdline"), "\x00"), "\x00")
	if len(words) != 5 || words[1] != AgentCommand {
		return settings, false
	}
	dir, encoded, host := words[2], words[3], words[4]
	ok = json.Unmarshal([]byte(encoded), &settings) == nil && host != "localhost" && owned.Private(dir) == nil && !wrap.Cache{Dir: dir}.IsOver()
	return settings, ok
}
