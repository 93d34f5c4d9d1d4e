package handover

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/sys/mounttable"
	"kestrel.example/treecache/internal/sys/procfs"
)

// Linux answers most calls on the view by itself, so nobody can tell who has used it, or will. So each step, remote command
// and orphan that has begun since the launcher did counts, whatever its command and variables. So does any other process that holds or names the view.
// The script and its pipeline are no such work: they wait for the launch to end, and expect the next view.

// A census is the job's processes on this host, but for the cache's own.
type census struct {
	View
	// device is that of the view's mount, or 0 if this host has none.
	device    uint64
	processes map[int]status
	// scripts wait for the launch to end, and filters read the output of one of those.
	scripts, filters map[int]bool
}

func takeCensus(j rpc.Job, v View, device uint64) census {
	c := census{v, device, map[int]status{}, map[int]bool{}, map[int]bool{}}
	for _, p := range procfs.Processes() {
		if !j.Has(p) {
			continue
		}
		if s, runs := statusOf(p.ID); runs && !isGateway(s) {
			c.processes[p.ID] = s
		}
	}
	for _, p := range v.Waiting {
		if c.processes[p.ID].process == p {
			c.scripts[p.ID] = true
		}
	}
	c.findFilters()
	return c
}

// isGateway reports whether a process only starts others for the machine, though it may run as the job's user.
func isGateway(s status) bool {
	return slices.Contains([]string{"sshd", "sshd-session", "slurmstepd"}, s.name)
}

// findFilters follows the scripts' standard streams. `treecache stop` is found too, since it reads its daemon's.
func (c census) findFilters() {
	if len(c.scripts) == 0 {
		return
	}
	all := map[int]streams{}
	for pid, p := range c.processes {
		all[pid] = streamsOf(p.process)
	}
	var reached []int
	reach := func(pid int, as map[int]bool) {
		if _, ours := c.processes[pid]; ours && !c.waits(pid) {
			as[pid], reached = true, append(reached, pid)
		}
	}
	for pid := range c.scripts {
		reached = append(reached, pid)
	}
	for i := 0; i < len(reached); i++ {
		for pid, other := range all {
			if all[reached[i]].feeds(other) {
				reach(pid, c.filters)
			}
		}
		reach(c.processes[reached[i]].parent, c.scripts)
	}
}

func (c census) waits(pid int) bool { return c.scripts[pid] || c.filters[pid] }

// streams are what /proc calls the pipe and the files that a process reads, and its standard output and error.
type streams struct{ inputs, outputs []string }

func streamsOf(p process) (s streams) {
	const mostFiles = 16 // a filter has few
	for fd := range mostFiles {
		link := procfs.Path(p.ID, fmt.Sprint("fd/", fd))
		name, err := os.Readlink(link)
		switch {
		case err != nil || strings.HasPrefix(name, "/dev/") && !strings.HasPrefix(name, "/dev/shm/"):
		case fd == unix.Stdin && strings.HasPrefix(name, "pipe:"):
			s.inputs = append(s.inputs, name)
		case fd == unix.Stdout || fd == unix.Stderr:
			s.outputs = append(s.outputs, name)
		case strings.HasPrefix(name, "/"):
			if info, err := os.Lstat(link); err == nil && info.Mode()&unix.S_IWUSR == 0 {
				s.inputs = append(s.inputs, name)
			}
		}
	}
	return s
}

func (s streams) feeds(other streams) bool {
	return slices.ContainsFunc(other.inputs, func(file string) bool { return slices.Contains(s.outputs, file) })
}

// firstUser returns the same one for as long as that lasts.
func (c census) firstUser() (status, bool) {
	byAge := slices.SortedFunc(maps.Values(c.processes), func(a, b status) int { return cmp.Or(cmp.Compare(a.Start, b.Start), a.ID-b.ID) })
	for _, test := range []func(status) bool{c.isNewWork, c.showsUse} { // the first is cheap
		for _, p := range byAge {
			if test(p) {
				return p, true
			}
		}
	}
	return status{}, false
}

// isNewWork reports whether p heads such work. A script's background commands, such as monitors, are none. Nor are another launch's ranks.
func (c census) isNewWork(p status) bool {
	_, hasParent := c.processes[p.parent]
	switch {
	case !p.isAfter(c.Launcher), c.waits(p.ID), hasParent && p.name != "srun" && !opensTerminal(p):
		return false
	case p.isLogin, p.name == "systemd": // whoever logs in to watch a job must not change its course
		return false
	}
	if parent, _ := statusOf(p.parent); c.isIdle(p) || (p.name == "sleep" || p.name == "treecache") && !isGateway(parent) { // left by a watchdog, or another launch
		return false
	}
	environ := procfs.StartOf(p.ID).Environ
	prefix := job.Getenv(environ, job.PrefixVariable)
	return prefix == "" || prefix == rpc.Prefix || job.Inherited(environ)
}

// opensTerminal reports whether p is an `ssh -tt`. It counts for its command, which the other host cannot tell from a login.
func opensTerminal(p status) bool {
	if p.name != "ssh" {
		return false
	}
	times := 0
	for _, word := range procfs.StartOf(p.ID).Command {
		if sshSwitches.MatchString(word) {
			times += strings.Count(word, "t")
		}
	}
	return times > 1
}

// sshSwitches matches options that take no value.
var sshSwitches = regexp.MustCompile(`^-[46AaCfgKkMnqtvXxYy]+$`)

// isIdle reports whether p is a script's pause, one of the launcher's own helpers, or a step that has no tasks yet.
func (c census) isIdle(p status) bool {
	return c.scripts[p.parent] && (p.name == "sleep" || p.parent == c.Launcher.ID) || slices.Contains(c.Step, p.process) ||
		p.name == "srun" && slices.Contains(c.Step, c.processes[p.parent].process) // which srun forks
}

func (c census) showsUse(p status) bool {
	start := procfs.StartOf(p.ID)
	switch {
	case procfs.ID(p.ID).HoldsDevice(c.device), c.hasOwnMount(p), isOfRank(start.Environ):
		return true
	case c.scripts[p.ID] || c.isIdle(p):
		return false
	}
	isCovered := func(word string) bool {
		return slices.ContainsFunc(c.Covered, func(dir string) bool { return strings.Contains(word+"/", dir+"/") })
	}
	return namesPrefix(start.Command) || slices.ContainsFunc(start.Command, isCovered) || !c.filters[p.ID] && namesPrefix(start.Environ)
}

func namesPrefix(words []string) bool { return !slices.Equal(job.Marked(words), words) }

func isOfRank(environ []string) bool {
	return job.Getenv(environ, job.NodeVariable) != "" && job.Getenv(environ, job.PrefixVariable) == rpc.Prefix && !job.Inherited(environ)
}

// hasOwnMount reports whether p has the view at a place of its own, as in a container.
func (c census) hasOwnMount(p status) bool {
	mounts, _ := mounttable.Of(procfs.Dir(p.ID), nil) // it may just have ended
	return slices.ContainsFunc(mounts, func(m *mountinfo.Info) bool {
		return unix.Mkdev(uint32(m.Major), uint32(m.Minor)) == c.device && m.Mountpoint != rpc.Prefix && !slices.Contains(c.Covered, m.Mountpoint)
	})
}
