package launch

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"slices"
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
	if err == nil && a.IsDefault {
		err = checkNotInScript()
	}
	return a, err
}

// checkNotInScript refuses a new cache to a command that has come by ssh to a host of a running script's. It may be
// a step of that script, for which a second cache would show another view. Nothing proves that, so it cannot join either.
func checkNotInScript() error {
	if os.Getenv("SSH_CONNECTION") == "" || !slices.ContainsFunc(procfs.Others(), servesScript) {
		return nil
	}
	return errors.New("a script's cache is running on this machine, and ssh has not passed on the variables that lead to it; " +
		"in that script, write `treecache run -- ssh HOST " + wrap.ExecMark + " PROGRAM`, or for a cache of its own add --hosts <(hostname)")
}

// servesScript reports whether a process is the user's agent for a command on named hosts, whose ranks need not be wrapped.
func servesScript(pid int) bool {
	// Another program's command line is behind a lock that its call on a mount may hold. A listener starts its agents as "exe".
	if name := procfs.Read(pid, "comm"); name != "treecache\n" && name != "exe\n" {
		return false
	}
	words := strings.Split(strings.TrimSuffix(procfs.Read(pid, "cmdline"), "\x00"), "\x00")
	if len(words) != 5 || words[1] != AgentCommand {
		return false
	}
	dir, encoded, host := words[2], words[3], words[4]
	var settings AgentSettings
	_ = json.Unmarshal([]byte(encoded), &settings) // or else it has no prefix of its own
	return settings.OwnPrefix && !settings.AllWrapped && host != "localhost" && owned.Private(dir) == nil
}
