package wrap

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/relay"
	"kestrel.example/treecache/internal/launch/scratch"
	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/sys/owned"
	"kestrel.example/treecache/internal/sys/procfs"
)

// A step whose variables name a cache that has not been stopped joins that cache, or fails. A new one would have another view.

// CacheFile has the Cache, in the directory of an agent that has a centre's prefix for a launch.
const CacheFile = "launch"

// Running returns this job's cache, unless it has none or has stopped it. A job inherits the
// environment of whatever submitted it, whose cache has an older snapshot and may end at any time.
func Running() (c Cache, ok bool) {
	description := os.Getenv(cacheVariable)
	if description == "" && os.Getenv("SLURM_JOB_NODELIST")+os.Getenv("PBS_NODEFILE") == "" {
		return runningOnSitePrefix()
	}
	if json.Unmarshal([]byte(description), &c) != nil || c.startedIn() != SchedulersJob() {
		return c, false
	}
	if c.locate() {
		return c, true
	}
	c.lacking = !c.wasStopped()
	return c, c.lacking
}

// startedIn returns the scheduler's job that started c. Early builds did not say, but their launcher's own variables do.
func (c Cache) startedIn() string {
	if c.Machine == "" && c.Job == "" {
		if pid, err := scratch.Owner(c.LauncherDir()); err == nil {
			return job.SchedulersJob(procfs.EnvironOf(pid))
		}
	}
	return c.Job
}

// wasStopped is for a machine where locate has found nothing. That proves it only on the launcher's own.
// Elsewhere an agent that was killed leaves its directory, but a reboot leaves nothing, so other hosts are called.
func (c Cache) wasStopped() bool {
	if machine, _ := os.Hostname(); machine == c.Machine {
		return true
	} else if c.OnHost() {
		return false
	}
	type word struct{ runs, isSure bool }
	words := make(chan word, len(c.Witnesses))
	for _, address := range c.Witnesses {
		go func() {
			runs, err := relay.Serves(address, filepath.Base(c.Dir))
			words <- word{runs, err == nil}
		}()
	}
	hasEnded := len(c.Witnesses) == 0
	for range c.Witnesses {
		w := <-words
		if w.runs {
			return false
		}
		hasEnded = hasEnded || w.isSure
	}
	return hasEnded
}

// IsKilled reports whether c's launcher is known to be of no more use.
func (c Cache) IsKilled() bool { return !c.lacking && c.Check() != nil }

// runningOnSitePrefix is Running for a process that has lost the job's variables, as by ssh.
func runningOnSitePrefix() (Cache, bool) {
	state, _ := rpc.Ask() // most machines have no site helper
	if state.Owner == "" {
		return Cache{}, false
	}
	data, _ := os.ReadFile(filepath.Join(filepath.Dir(state.Owner), CacheFile)) // the job's own cache has none
	c, err := job.Decode[Cache](data)
	if err != nil {
		return Cache{}, false
	}
	c.Job = SchedulersJob()
	ok := c.locate()
	return *c, ok
}

// locate sets c.away, and reports whether this machine has c's launcher, or its remains, or one of its agents.
func (c *Cache) locate() bool {
	if c.away = owned.Private(c.LauncherDir()) != nil && !c.hasLostFiles(); !c.away {
		return true
	}
	_, noAgent := scratch.Owner(c.Dir)
	return c.OnHost() && noAgent == nil
}

// hasLostFiles reports whether c's launcher runs here, and its directory has been removed under it.
func (c Cache) hasLostFiles() bool {
	return slices.ContainsFunc(procfs.Descriptors(c.Launcher), func(link string) bool {
		name, _ := os.Readlink(link) // it may have been closed
		return filepath.Base(name) == filepath.Base(c.LauncherDir())+" (deleted)"
	})
}

var errLostFiles = errors.New("this job's cache has lost its files in --tmp-dir")

// Check returns an error if c can serve no step.
func (c Cache) Check() error {
	const consequence = ", and a new one would show storage as it is now; `treecache stop` clears it away"
	if c.lacking {
		return errors.New("this job's cache is not running on this machine, and a new one would show storage as it is now; " +
			"use another of the job's nodes, or unset " + cacheVariable + " for a new cache")
	}
	if c.hasLostFiles() {
		return fmt.Errorf("%w"+consequence, errLostFiles)
	}
	if _, err := scratch.Owner(c.LauncherDir()); err != nil {
		return errors.New("this job's cache was killed" + consequence)
	}
	return nil
}
