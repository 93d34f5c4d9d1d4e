package hosts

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

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/hostlist"
	"kestrel.example/treecache/internal/site/listener"
)

// Slurm reaches hosts through steps of the job that this process is in.
type Slurm struct {
	// Srun is found at the start, before a shim of that name comes on PATH.
	Srun string
	// Alone says that the one host is this machine, and is reached with no step. That is for a batch script which no step could serve.
	Alone bool
	// WithPlugins says that steps get the options that the job gave to Slurm's plugins.
	WithPlugins bool
	// uncounted says that steps are started as an external launcher's, which leave their node idle for the user's own.
	// Such a step ends on all nodes if one fails, so it is only for a job of one node.
	uncounted bool
	// release is Slurm's, such as 24.11.5.
	release string
	// Groups gives each host's --het-group, if the job is heterogeneous.
	Groups map[string]string
}

// InSteps reports whether a cache on a runs in Slurm's steps.
func (a Allocation) InSteps() bool { return a.Slurm != nil && !a.Slurm.Alone }

// countsOnIdleNodes is the first release that counts a step's tasks only on nodes where no other step runs.
const countsOnIdleNodes = "24.05"

// HindersCounting reports whether the cache's steps keep Slurm from counting the tasks of others.
func (s Slurm) HindersCounting() bool { return s.release >= countsOnIdleNodes && !s.uncounted }

// stepOptions make a step that takes nothing from the user's steps, survives the
// loss of a host, and looks nothing up on shared storage. A Slingshot node may have
// only three virtual networks (VNIs), and TCP needs none.
var stepOptions = []string{
	"--job-name=treecache", "--ntasks-per-node=1", "--quiet",
	"--overlap", "--mem=0", "--gres=none", "--cpu-bind=none", "--mpi=none", "--network=no_vni", "--resv-ports=0",
	"--no-kill", "--kill-on-bad-exit=0", "--wait=0",
	"--chdir=/", "--export=PATH=/usr/local/bin:/usr/bin:/bin",
}

// RoutineLines matches what srun says of --cpu-bind=none on a cluster with no CPU binding. Users need not see it.
var RoutineLines = regexp.MustCompile(`^srun: .*lacks support for cpu binding`)

// JobSettings start the names of the variables by which Slurm's commands find the
// job and its controller. Their many others set options that the user meant for
// ranks, such as where output goes.
var JobSettings = strings.Fields(`SLURM_JOB_ID SLURM_JOBID SLURM_CONF SLURM_CLUSTER_NAME SLURM_CLUSTERS
	SLURM_WORKING_CLUSTER SLURM_NODE_ALIASES SLURM_JWT SLURM_SACK`)

// slurmAllocation asks the controller, since SLURM_JOB_NODELIST goes on naming nodes
// that the job has lost, and a step that asks for one of those is refused.
func slurmAllocation(ctx context.Context, id string) (Allocation, error) {
	a := Allocation{Addresses: map[string]string{}}
	jobs, err := query(ctx, "squeue", "--jobs="+id, "--format=%A %N %C %h %i")
	if err != nil {
		return a, fmt.Errorf("ask Slurm for the nodes of job %s: %w", id, err)
	}
	srunPath, _ := exec.LookPath("srun") // the first step says if there is none
	s := Slurm{Srun: cmp.Or(srunPath, "srun"), release: slurmRelease(ctx), Groups: map[string]string{}}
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
				s.Groups[h.Name] = group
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
	a.Slurm = &s
	nodes, _ := query(ctx, "sinfo", "--all", "--Node", "--nodes="+list, "--format=%N %o %c") // a centre may hide them
	allCPUs := 0
	for _, row := range nodes {
		if len(row) == 3 && a.Addresses[row[0]] == "" { // a node has a row in each of its partitions
			cpus, _ := strconv.Atoi(row[2])
			a.Addresses[row[0]], allCPUs = row[1], allCPUs+cpus
		}
	}
	a.Shared = mayShare && jobCPUs != allCPUs
	return a, nil
}

// exclusive reports whether Slurm says that the job has whole nodes. From 26.05 a variable does. Until
// then squeue's %h was NO for just such jobs, where now it is NO for most.
func (s Slurm) exclusive(overSubscribe string) bool {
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
	c.Env = append(slurmEnviron(), job.SlurmCluster()...)
	out, err := c.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = errors.New(strings.TrimSpace(string(exit.Stderr)))
	}
	for line := range strings.Lines(string(out)) {
		rows = append(rows, strings.Fields(line))
	}
	return rows, err
}

// Step returns the command for a step on hosts, which are of one group. Nodelist names them, or a file that does.
func (s Slurm) Step(ctx context.Context, nodelist string, hosts, arguments []string) *exec.Cmd {
	nodes := []string{"--nodelist=" + nodelist, fmt.Sprint("--nodes=", len(hosts)), fmt.Sprint("--ntasks=", len(hosts))}
	if group, ok := s.Groups[hosts[0]]; ok {
		nodes = append(nodes, "--het-group="+group)
	}
	if s.uncounted {
		nodes = append(nodes, "--external-launcher")
	}
	c := Background(ctx, slices.Concat([]string{s.Srun}, stepOptions, nodes, arguments))
	// With OOMKillStep, a process that runs out of memory on one node would end the step on all. Releases before 24.11 refuse the option, but ignore its variable.
	c.Env = append(slurmEnviron(), "SLURM_OOM_KILL_STEP=0")
	if s.WithPlugins {
		c.Env = append(c.Env, slices.DeleteFunc(os.Environ(), func(setting string) bool { return !strings.HasPrefix(setting, "SLURM_SPANK_") })...)
	}
	return c
}

// slurmEnviron returns the environment with none of Slurm's variables but JobSettings.
func slurmEnviron() []string {
	return slices.DeleteFunc(os.Environ(), func(setting string) bool {
		begins := func(prefix string) bool { return strings.HasPrefix(setting, prefix) }
		return slices.ContainsFunc([]string{"SLURM_", "SRUN_", "SQUEUE_", "SINFO_", "SLURMD_DEBUG"}, begins) && !slices.ContainsFunc(JobSettings, begins)
	})
}

// NodeAddresses returns Slurm's own addresses of the hosts in a list. There are none if the scheduler is another, or is slow to say.
func NodeAddresses(ctx context.Context, list string) map[string]string {
	ctx, cancel := context.WithTimeout(ctx, 2*listener.AnswerTime)
	defer cancel()
	addresses := map[string]string{}
	rows, _ := query(ctx, "sinfo", "--all", "--Node", "--nodes="+list, "--format=%N %o")
	for _, row := range rows {
		if len(row) == 2 {
			addresses[row[0]] = row[1]
		}
	}
	return addresses
}

// FindSlurmJob returns the hosts of a running job, and the number that its nodes know it by, which differs for a task of an array.
func FindSlurmJob(ctx context.Context, name string) (id string, names []string, err error) {
	rows, err := query(ctx, "squeue", "--jobs="+name, "--states=running", "--Format=JobID: ,JobArrayID: ,NodeList: ")
	if err != nil {
		return "", nil, fmt.Errorf("squeue: %w", err)
	}
	for _, row := range rows {
		if len(row) == 3 && slices.Contains(row[:2], name) {
			hosts, err := hostlist.Parse(row[2])
			return row[0], Allocation{Hosts: hosts}.Names(), err
		}
	}
	return "", nil, errors.New("it is not running")
}
