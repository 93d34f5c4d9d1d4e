package launch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/hosts"
	"kestrel.example/treecache/internal/launch/scratch"
	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/sys/owned"
	"kestrel.example/treecache/internal/sys/procfs"
)

// A step whose variables name a cache that has not been stopped joins that cache, or fails. A new one would have another view.

// cacheFile has the Cache, in the directory of an agent that has a centre's prefix for a launch.
const cacheFile = "launch"

// Running returns this job's cache, unless it has none or has stopped it. A job inherits the
// environment of whatever submitted it, whose cache has an older snapshot and may end at any time.
func Running() (c Cache, ok bool) {
	description := os.Getenv(cacheVariable)
	if description == "" && os.Getenv("SLURM_JOB_NODELIST")+os.Getenv("PBS_NODEFILE") == "" {
		return runningOnSitePrefix()
	}
	ok = json.Unmarshal([]byte(description), &c) == nil && c.Job == schedulersJob() && c.locate()
	return c, ok
}

// runningOnSitePrefix is Running for a process that has lost the job's variables, as by ssh.
func runningOnSitePrefix() (Cache, bool) {
	state, _ := rpc.Ask() // most machines have no site helper
	if state.Owner == "" {
		return Cache{}, false
	}
	data, _ := os.ReadFile(filepath.Join(filepath.Dir(state.Owner), cacheFile)) // the job's own cache has none
	c, err := job.Decode[Cache](data)
	if err != nil {
		return Cache{}, false
	}
	c.Job = schedulersJob()
	ok := c.locate()
	return *c, ok
}

// locate sets c.away, and reports whether this machine has c's launcher, or its remains, or one of its agents.
func (c *Cache) locate() bool {
	if c.away = owned.Private(c.launcherDir()) != nil && !c.hasLostFiles(); !c.away {
		return true
	}
	_, noAgent := scratch.Owner(c.Dir)
	return c.onHost() && noAgent == nil
}

// hasLostFiles reports whether c's launcher runs here, and its directory has been removed under it.
func (c Cache) hasLostFiles() bool {
	return slices.ContainsFunc(procfs.Descriptors(c.Launcher), func(link string) bool {
		name, _ := os.Readlink(link) // it may have been closed
		return filepath.Base(name) == filepath.Base(c.launcherDir())+" (deleted)"
	})
}

var errLostFiles = errors.New("this job's cache has lost its files in --tmp-dir")

// Check returns an error if c can serve no step.
func (c Cache) Check() error {
	const consequence = ", and a new one would show storage as it is now; `treecache stop` clears it away"
	if c.hasLostFiles() {
		return fmt.Errorf("%w"+consequence, errLostFiles)
	}
	if _, err := scratch.Owner(c.launcherDir()); err != nil {
		return errors.New("this job's cache was killed" + consequence)
	}
	return nil
}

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
	if os.Getenv("SSH_CONNECTION") == "" || !slices.ContainsFunc(job.OtherProcesses(), servesScript) {
		return nil
	}
	return errors.New("a script's cache is running on this machine, and ssh has not passed on the variables that lead to it; " +
		"in that script, write `treecache run -- ssh HOST " + ExecMark + " PROGRAM`, or for a cache of its own add --hosts <(hostname)")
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
