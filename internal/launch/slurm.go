package launch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"kestrel.example/treecache/internal/launch/hostlist"
	"kestrel.example/treecache/internal/launch/relay"
)

// slurm reaches hosts through steps of the job that this process is in.
type slurm struct {
	// srunPath is found at the start, before a shim of that name comes on PATH.
	srunPath string
	// alone says that the one host is this machine, and is reached with no step. See stayBesideScript.
	alone bool
	// withPlugins says that steps get the options that the job gave to Slurm's plugins.
	withPlugins bool
	// uncounted says that steps are started as an external launcher's, which leave their node idle for the user's own.
	// Such a step ends on all nodes if one fails, so it is only for a job of one node.
	uncounted bool
	// release is Slurm's, such as 24.11.5.
	release string
	// groups gives each host's --het-group, if the job is heterogeneous.
	groups map[string]string
}

// steps returns the Slurm in whose steps a cache on a runs, if it does.
func (a Allocation) steps() (_ slurm, ok bool) {
	s, ok := a.executor.(slurm)
	return s, ok && !s.alone
}

// countsTasks returns Cache.CountsTasks, once f's transport is chosen.
func (f *Fleet) countsTasks() bool {
	_, byShells := f.transport.(shells)
	s, ok := f.allocation.steps()
	return byShells && ok && s.release >= countsOnIdleNodes && !s.uncounted
}

// stepOptions make a step that takes nothing from the user's steps, survives the
// loss of a host, and looks nothing up on shared storage. A Slingshot node may have
// only three virtual networks (VNIs), and TCP needs none.
var stepOptions = []string{
	"--job-name=treecache", "--ntasks-per-node=1", "--quiet",
	"--overlap", "--mem=0", "--gres=none", "--cpu-bind=none", "--mpi=none", "--network=no_vni", "--resv-ports=0",
	"--no-kill", "--kill-on-bad-exit=0", "--wait=0",
	"--chdir=/", "--export=PATH=/usr/local/bin:/usr/bin:/bin",
}

// routineLines matches what srun says of --cpu-bind=none on a cluster with no CPU binding. Users need not see it.
var routineLines = regexp.MustCompile(`^srun: .*lacks support for cpu binding`)

// jobSettings start the names of the variables by which Slurm's commands find the
// job and its controller. Their many others set options that the user meant for
// ranks, such as where output goes.
var jobSettings = strings.Fields(`SLURM_JOB_ID SLURM_JOBID SLURM_CONF SLURM_CLUSTER_NAME SLURM_CLUSTERS
	SLURM_WORKING_CLUSTER SLURM_NODE_ALIASES SLURM_JWT SLURM_SACK`)

// slurmAllocation asks the controller, since SLURM_JOB_NODELIST goes on naming nodes
// that the job has lost, and a step that asks for one of those is refused.
func slurmAllocation(ctx context.Context, id string) (Allocation, error) {
	a := Allocation{addresses: map[string]string{}}
	jobs, err := query(ctx, "squeue", "--jobs="+id, "--format=%A %N %C %h %i")
	if err != nil {
		return a, fmt.Errorf("ask Slurm for the nodes of job %s: %w", id, err)
	}
	srunPath, _ := exec.LookPath("srun") // the first step says if there is none
	s := slurm{srunPath: cmp.Or(srunPath, "srun"), release: slurmRelease(ctx), groups: map[string]string{}}
	var (
		lists    []string
		jobCPUs  int
		mayShare bool
	)
	for _, row := range jobs {
		if len(row) != 5 {
			continue
		}
		// A heterogeneous job has a row for each group, named ID+GROUP. The ID of a job array's last task also selects the array's other tasks.
		group, isGroup := strings.CutPrefix(row[4], id+"+")
		if !isGroup && row[0] != id {
			continue
		}
		cpus, _ := strconv.Atoi(row[2])
		lists, jobCPUs, mayShare = append(lists, row[1]), jobCPUs+cpus, mayShare || !s.exclusive(row[3])
		if isGroup {
			hosts, _ := hostlist.Parse(row[1]) // the whole list is checked below
			for _, h := range hosts {
				s.groups[h.Name] = group
			}
		}
	}
	if len(lists) == 0 {
		return a, fmt.Errorf("job %s, which SLURM_JOB_ID names, has no nodes", id)
	}
	list := strings.Join(lists, ",")
	if a.Hosts, err = hostlist.Parse(list); err != nil {
		return a, err
	}
	s.uncounted = len(a.Hosts) == 1 && s.release >= countsOnIdleNodes
	a.executor = s
	nodes, _ := query(ctx, "sinfo", "--all", "--Node", "--nodes="+list, "--format=%N %o %c") // a centre may hide them
	allCPUs := 0
	for _, row := range nodes {
		if len(row) == 3 && a.addresses[row[0]] == "" { // a node has a row in each of its partitions
			cpus, _ := strconv.Atoi(row[2])
			a.addresses[row[0]], allCPUs = row[1], allCPUs+cpus
		}
	}
	a.shared = mayShare && jobCPUs != allCPUs
	return a, nil
}

// exclusive reports whether Slurm says that the job has whole nodes. From 26.05 a variable does. Until
// then squeue's %h was NO for just such jobs, where now it is NO for most.
func (s slurm) exclusive(overSubscribe string) bool {
	if kind, said := os.LookupEnv("SLURM_JOB_EXCLUSIVE"); said {
		return kind == "NODE" || kind == "TOPO"
	}
	return overSubscribe == "NO" && s.release != "" && s.release < "26.05"
}

// slurmRelease returns that of Slurm's commands, or "".
func slurmRelease(ctx context.Context) string {
	rows, _ := query(ctx, "squeue", "--version") // such as "slurm-wlm 22.05.8"
	if len(rows) != 1 || len(rows[0]) != 2 {
		return ""
	}
	return rows[0][1]
}

// query returns the words of each line that one of Slurm's commands prints.
func query(ctx context.Context, command string, arguments ...string) (rows [][]string, err error) {
	c := exec.CommandContext(ctx, command, append(arguments, "--noheader")...)
	c.Env = slurmEnviron()
	out, err := c.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = errors.New(strings.TrimSpace(string(exit.Stderr)))
	}
	for line := range strings.Lines(string(out)) {
		rows = append(rows, strings.Fields(line))
	}
	return rows, err
}

// deploy starts a step on hosts, or in a heterogeneous job one for each of their groups.
func (s slurm) deploy(ctx context.Context, f *Fleet, seeds, hosts []string) {
	byGroup := map[string][]string{}
	for _, host := range hosts {
		byGroup[s.groups[host]] = append(byGroup[s.groups[host]], host)
	}
	for _, group := range byGroup {
		f.spawned.Go(func() { s.startStep(ctx, f, seeds, newRoll(group, new(roster), rollWait)) })
	}
}

// takePlace is a shell's script that runs its arguments. Slurm numbers a step's nodes in its own order, which may follow the network's
// topology. Any place in the tree will do for a leaf, but each host that others fetch from takes its own, by its name in the list $0.
const takePlace = `i=0; for host in $0; do [ "$host" = "$SLURMD_NODENAME" ] && SLURM_NODEID=$i; i=$((i + 1)); done; exec "$@"`

// stepCommand returns what each task of a step on hosts runs.
func stepCommand(tree relay.Tree, hosts, bootstrap []string) []string {
	parents := hosts[:len(tree.Sources)-tree.Seeds]
	return append([]string{"/bin/sh", "-c", takePlace, strings.Join(parents, " ")}, bootstrap...)
}

// startStep runs one step on r's hosts, and starts its spares.
func (s slurm) startStep(ctx context.Context, f *Fleet, seeds []string, r *roll) {
	hosts := r.hosts
	list, err := os.CreateTemp(f.launcherDir(), "hosts-") // their names may be too long for an argument
	if err == nil {
		_, err = fmt.Fprintln(list, strings.Join(hosts, "\n"))
		err = errors.Join(err, list.Close())
	}
	if err != nil {
		f.markFailed(hosts, err.Error())
		return
	}
	// Slurm passes a step's arguments down a tree of its own, so they can hold ours.
	tree := f.tree(seeds, hosts)
	step := s.srun(ctx, list.Name(), hosts, stepCommand(tree, hosts, f.bootstrap("", "", tree)))
	r.spare = func(answered, silent []string) {
		spare := newRoll(answered, r.roster, 2*r.patience)
		f.tracker.skip(silent, listening, time.Now().Add(spare.patience))
		if !f.isStopping() {
			f.spawned.Go(func() { s.startStep(ctx, f, seeds, spare) })
		}
	}
	f.runAgents(step, r, false)
}

func (s slurm) command(ctx context.Context, host string, argv []string) *exec.Cmd {
	if s.alone {
		return background(ctx, argv)
	}
	return s.srun(ctx, host, []string{host}, argv)
}

// srun returns the command for a step on hosts, which are of one group. Nodelist names them, or a file that does.
func (s slurm) srun(ctx context.Context, nodelist string, hosts, arguments []string) *exec.Cmd {
	nodes := []string{"--nodelist=" + nodelist, fmt.Sprint("--nodes=", len(hosts)), fmt.Sprint("--ntasks=", len(hosts))}
	if group, ok := s.groups[hosts[0]]; ok {
		nodes = append(nodes, "--het-group="+group)
	}
	if s.uncounted {
		nodes = append(nodes, "--external-launcher")
	}
	c := background(ctx, slices.Concat([]string{s.srunPath}, stepOptions, nodes, arguments))
	// With OOMKillStep, a process that runs out of memory on one node would end the step on all. Releases before 24.11 refuse the option, but ignore its variable.
	c.Env = append(slurmEnviron(), "SLURM_OOM_KILL_STEP=0")
	if s.withPlugins {
		c.Env = append(c.Env, slices.DeleteFunc(os.Environ(), func(setting string) bool { return !strings.HasPrefix(setting, "SLURM_SPANK_") })...)
	}
	return c
}

// slurmEnviron returns the environment with none of Slurm's variables but jobSettings.
func slurmEnviron() []string {
	return slices.DeleteFunc(os.Environ(), func(setting string) bool {
		begins := func(prefix string) bool { return strings.HasPrefix(setting, prefix) }
		return slices.ContainsFunc([]string{"SLURM_", "SRUN_", "SQUEUE_", "SINFO_", "SLURMD_DEBUG"}, begins) && !slices.ContainsFunc(jobSettings, begins)
	})
}
