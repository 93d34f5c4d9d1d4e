package wrap

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/cmdline"
	"kestrel.example/treecache/internal/launch/hostlist"
)

// A step that has --cpus-per-task and no count of tasks gets as many as fit. From Slurm 24.05 the controller counts those
// on the nodes where no step runs, so it would wait for ever for the cache's steps to end. Such a line is given
// the count that Slurm would have found. See journal/slurm-releases.md.

const (
	// overlap has Slurm count on busy nodes too. But the step then shares its CPUs with other steps,
	// so it is only for a count that differs by node, or that the job's variables do not show.
	overlap = "--overlap"
	// perNodeVariable is how srun tells ranks of --ntasks-per-node.
	perNodeVariable = "SLURM_NTASKS_PER_NODE"
)

// srunSettings are some of srun's options, and the variables that stand for them.
type srunSettings struct{ options, variables []string }

var (
	// With any of needNoCount, srun has a count or needs no idle nodes.
	needNoCount = srunSettings{
		strings.Fields("ntasks ntasks-per-node tasks-per-node overlap external-launcher multi-prog cpus-per-gpu no-allocate"),
		strings.Fields("SLURM_NTASKS SLURM_NPROCS SLURM_OVERLAP SLURM_EXTERNAL_LAUNCHER SLURM_HOSTFILE " + perNodeVariable),
	}
	// With any of needHardware, the count depends on each node's threads, sockets or GPUs.
	needHardware = srunSettings{
		strings.Fields("threads-per-core hint extra-node-info ntasks-per-gpu"),
		strings.Fields("SLURM_THREADS_PER_CORE SLURM_HINT SLURM_NTASKS_PER_GPU"),
	}
)

// cpusInTRES finds the CPUs in a value of --tres-per-task.
var cpusInTRES = regexp.MustCompile(`(?i)(?:^|,)cpu[=:](\d+)|$`)

// countTasks returns command with a count for each component that needs one. It reports whether ranks would then get perNodeVariable.
func countTasks(command []string) (_ []string, perNode bool, err error) {
	environ, _ := cmdline.Surroundings(command, os.Environ())
	for i, c := range slices.Backward(cmdline.Components(command)) {
		// In a heterogeneous job, each group of nodes has its own variables. Slurm lists groups as it does hosts.
		groups, _ := hostlist.Parse("g[" + cmp.Or(c.Options["het-group"], strconv.Itoa(i)) + "]") // or else srun refuses the line
		var options []string
		for _, g := range groups {
			options = append(options, countOption(c, g.Name[1:], environ))
		}
		option := overlap
		if options = slices.Compact(options); len(options) <= 1 {
			option = cmp.Or(options...)
		}
		if c.Has("exclusive") && option == overlap {
			return nil, false, errors.New("this step has --exclusive and CPUs per task, and Slurm cannot count its tasks beside the cache's steps; give srun --ntasks")
		}
		if option == overlap && (c.Has("gpus") || job.Getenv(environ, "SLURM_GPUS") != "") && os.Getenv("SLURM_JOB_NUM_NODES") != "1" {
			return nil, false, errors.New("this step has --gpus and CPUs per task, and Slurm would give it fewer GPUs beside the cache's steps; give srun --ntasks")
		}
		if option != "" {
			command, perNode = slices.Insert(slices.Clone(command), c.At, option), perNode || option != overlap
		}
	}
	return command, perNode, nil
}

// countOption returns the option that c needs on a group of the job's nodes, or "".
func countOption(c cmdline.Component, group string, environ []string) string {
	variable := func(name string) string {
		return cmp.Or(job.Getenv(environ, name+"_HET_GROUP_"+group), job.Getenv(environ, name))
	}
	hasAny := func(s srunSettings) bool {
		return slices.ContainsFunc(s.options, c.Has) || slices.ContainsFunc(s.variables, func(name string) bool { return variable(name) != "" })
	}
	inTRES := func(list string) string { return cpusInTRES.FindStringSubmatch(list)[1] }
	perTask, _ := strconv.Atoi(cmp.Or( // none is 0
		c.Options["cpus-per-task"], inTRES(c.Options["tres-per-task"]), variable("SLURM_CPUS_PER_TASK"), inTRES(variable("SLURM_TRES_PER_TASK"))))
	onePerName := strings.HasPrefix(cmp.Or(c.Options["distribution"], variable("SLURM_DISTRIBUTION")), "arbitrary")
	inOtherJob := cmp.Or(c.Options["jobid"], SchedulersJob()) != SchedulersJob()
	if perTask <= 0 || hasAny(needNoCount) || onePerName || inOtherJob {
		return ""
	}
	var counts []int
	for run := range strings.SplitSeq(variable("SLURM_JOB_CPUS_PER_NODE"), ",") { // such as 72(x2),36
		each, _, _ := strings.Cut(run, "(")
		cpus, _ := strconv.Atoi(each) // none is 0
		counts = append(counts, cpus/perTask)
	}
	if counts = slices.Compact(counts); len(counts) > 1 || counts[0] == 0 || c.Doubtful || hasAny(needHardware) {
		return overlap
	}
	return fmt.Sprint("--ntasks-per-node=", counts[0])
}

// StallsBareSrun reports whether an srun with no options, and no `treecache run` before it, would wait for as long as c runs.
func (c Cache) StallsBareSrun() bool {
	return c.CountsTasks && countOption(cmdline.Component{}, "0", os.Environ()) != ""
}
