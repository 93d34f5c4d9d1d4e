package helper

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"kestrel.example/treecache/internal/launch/hostlist"
)

// A slurmConf is what slurm.conf says of nodes and partitions. Every node has the same file, so all
// decide alike whether a job has its nodes to itself.
type slurmConf struct {
	externStep bool
	files      []string          // itself, and those that it has a node read or run
	cpus       map[string]int    // those that jobs can have, by node
	threads    map[string]int    // how many of those make a core, by node
	sharing    map[string]string // OverSubscribe, by partition
	preemption map[string]string // PreemptMode, by partition; that of "" is the default
	seconds    map[string]int    // KillWait and the limits on the hooks, if they are set
	defaults   map[string]slurmLine
}

// A slurmLine has the values of one line, by their names in lower case.
type slurmLine map[string]string

var (
	slurmComment   = regexp.MustCompile(`#.*`)
	slurmContinued = regexp.MustCompile(`\\[ \t\r]*\n`)
	slurmInclude   = regexp.MustCompile(`(?i)^\s*include\s+"?([^"\s]+)`)
	slurmSetting   = regexp.MustCompile(`(\w+)\s*=\s*("[^"]*"|\S+)`)
	namesNodeFiles = regexp.MustCompile(`^((task|srun)?(pro|epi)log|(healthcheck|unkillablestep|reboot)program|plugindir|plugstackconfig|slurmd(spooldir|logfile|pidfile))$`)
	impliesExtern  = regexp.MustCompile(`(?i)contain|x11|runinjob`)
)

func readSlurmConf(file, cluster string) (*slurmConf, error) {
	c := &slurmConf{seconds: map[string]int{"killwait": 30}, cpus: map[string]int{}, threads: map[string]int{}, sharing: map[string]string{}, preemption: map[string]string{}, defaults: map[string]slurmLine{}}
	return c, c.read(file, cluster)
}

func (c *slurmConf) read(file, cluster string) error {
	c.files = append(c.files, file)
	text, err := os.ReadFile(file)
	for line := range strings.Lines(slurmContinued.ReplaceAllString(slurmComment.ReplaceAllString(string(text), ""), "")) {
		if m := slurmInclude.FindStringSubmatch(line); m != nil {
			pattern := strings.ReplaceAll(m[1], "%c", cluster)
			if !filepath.IsAbs(pattern) {
				pattern = filepath.Join(filepath.Dir(file), pattern)
			}
			included, _ := filepath.Glob(pattern) // slurmd has accepted it
			for _, name := range included {
				err = cmp.Or(err, c.read(name, cluster))
			}
		} else if settings := slurmSetting.FindAllStringSubmatch(line, -1); settings != nil {
			c.add(settings)
		}
	}
	return err
}

func (c *slurmConf) add(settings [][]string) {
	kind, line := strings.ToLower(settings[0][1]), slurmLine{}
	maps.Copy(line, c.defaults[kind])
	for _, s := range settings {
		line[strings.ToLower(s[1])] = strings.Trim(s[2], `"`)
	}
	for name, value := range line {
		if namesNodeFiles.MatchString(name) {
			c.files = append(c.files, filepath.SplitList(value)...)
		}
	}
	for _, name := range []string{"killwait", "prologtimeout", "epilogtimeout", "prologepilogtimeout"} {
		if seconds, err := strconv.Atoi(line[name]); err == nil {
			c.seconds[name] = seconds
		}
	}
	if mode, ok := line["preemptmode"]; ok {
		c.preemption[line["partitionname"]] = strings.ToUpper(mode)
	}
	switch {
	case strings.EqualFold(line[kind], "default"):
		c.defaults[kind] = line
	case kind == "partitionname":
		c.sharing[line[kind]] = strings.ToUpper(cmp.Or(line["oversubscribe"], line["shared"]))
	case kind == "nodename":
		nodes, _ := hostlist.Parse(line[kind]) // a job on them then counts as sharing
		cpus, threads := line.cpus()
		for _, node := range nodes {
			c.cpus[node.Name], c.threads[node.Name] = cpus, threads
		}
	case line["prologflags"] != "":
		c.externStep = impliesExtern.MatchString(line["prologflags"])
	}
}

// killWait is Job's.
func (c *slurmConf) killWait() time.Duration {
	const least = 5 // slurmd gives ranks that many seconds, whatever the setting
	return c.fitted(time.Duration(max(c.seconds["killwait"], least))*time.Second, "epilogtimeout")
}

// fitted shortens a hook's wait to half of what its other work leaves of its limit. Slurm drains a node whose hook passes that.
func (c *slurmConf) fitted(wait time.Duration, setting string) time.Duration {
	if limit := cmp.Or(c.seconds[setting], c.seconds["prologepilogtimeout"]); limit > 0 {
		wait = min(wait, max(0, time.Duration(limit)*time.Second-2*listenerGrace)/2)
	}
	return wait
}

// cpus leaves out those that are kept for the system.
func (l slurmLine) cpus() (all, perCore int) {
	n := func(name string) int {
		value, _ := strconv.Atoi(l[name]) // 0 if it is not set
		return value
	}
	threads := cmp.Or(n("threadspercore"), 1)
	sockets := cmp.Or(cmp.Or(n("boards"), 1)*n("socketsperboard"), n("sockets"), n("boards"), 1)
	cores := sockets * cmp.Or(n("corespersocket"), 1)
	cpus := cmp.Or(n("cpus"), n("procs"), cores*threads)
	if cpus == cores {
		threads = 1
	}
	kept, _ := hostlist.Parse("cpu[" + l["cpuspeclist"] + "]") // none if it is not set
	return cpus - cmp.Or(len(kept), n("corespeccount")*threads), threads
}

// A controller is slurmctld. It tells an OverSubscribe as it is now, or gives "" if it does not answer.
type controller interface {
	sharingOfJob() string
	sharingOfPartition(name string) string
}

// givesWholeNodes reports whether no other job can run beside one that has so many CPUs, such as "64(x2),32", on its hosts.
// That count leaves out threads that the job does not use, and staff can change a partition without the file.
// So the job's own OverSubscribe comes first. If this Slurm is too old to tell it, it is asked for unless the job is plainly too small.
func (c *slurmConf) givesWholeNodes(partition, hosts, cpus, jobsSharing string, ask controller) bool {
	sharing := c.sharing[partition]
	if strings.Contains(cmp.Or(c.preemption[partition], c.preemption[""]), "SUSPEND") { // its mounts would be in the next job's way
		return false
	}
	if oversubscribes(sharing) && !strings.HasPrefix(sharing, "YES") { // then no job has a say
		return false
	}
	if jobsSharing == "" && (sharing == "EXCLUSIVE" || c.fills(hosts, cpus, c.threads)) {
		jobsSharing = ask.sharingOfJob()
	}
	switch {
	case jobsSharing == "NO", jobsSharing == "" && sharing == "EXCLUSIVE":
		return true
	case oversubscribes(sharing), !c.fills(hosts, cpus, nil):
		return false
	}
	// YES may be the partition's doing, or a wish of the job's that the partition does not grant.
	return jobsSharing != "YES" || !oversubscribes(ask.sharingOfPartition(partition))
}

// oversubscribes reports whether a partition with that OverSubscribe can give one CPU to two jobs.
func oversubscribes(sharing string) bool {
	return sharing != "" && sharing != "NO" && sharing != "EXCLUSIVE" && !strings.HasSuffix(sharing, ":1")
}

// fills reports whether those are all of the hosts' CPUs, if each counts for its node's weight.
func (c *slurmConf) fills(hosts, cpus string, weights map[string]int) bool {
	nodes, err := hostlist.Parse(hosts)
	for group := range strings.SplitSeq(cpus, ",") {
		has, repeats := 0, 1
		_, _ = fmt.Sscanf(group, "%d(x%d)", &has, &repeats) // the second is optional
		for ; repeats > 0 && len(nodes) > 0; repeats, nodes = repeats-1, nodes[1:] {
			if all, listed := c.cpus[nodes[0].Name]; !listed || has*max(weights[nodes[0].Name], 1) < all {
				return false
			}
		}
	}
	return err == nil && len(nodes) == 0
}
