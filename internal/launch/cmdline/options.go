package cmdline

import (
	"slices"
	"strconv"
	"strings"
)

// A grammar gives the number of words, from next, that are an option's values.
// It gives false if that cannot be told, or if a wrapper would change what runs.
type grammar func(option, next string) (int, bool)

var launchers = map[string]grammar{"srun": srunValues, "mpiexec": mpiexecValues, "mpirun": mpiexecValues}

// unknownValues is the grammar of an option that no table lists. No program is
// named like an option or a number, so before those nothing is in doubt.
func unknownValues(next string) (int, bool) {
	if _, err := strconv.Atoi(next); err == nil {
		return 1, true
	}
	return 0, strings.HasPrefix(next, "-")
}

// From srun(1). An optional value is always joined to its option.
var (
	srunBare = strings.Fields(`async compress contiguous disable-status exact exclusive external-launcher hold immediate
		kill-on-bad-exit label nice no-allocate no-kill oom-kill-step overcommit overlap oversubscribe preserve-env
		propagate pty quiet quit-on-interrupt resv-ports send-libs
		spread-job stepmgr unbuffered use-min-nodes verbose wait-for-children whole x11`)
	srunValued = strings.Fields(`accel-bind account acctg-freq begin chdir comment constraint core-spec
		cores-per-socket cpu-bind cpu_bind cpu-freq cpus-per-gpu cpus-per-task dependency distribution epilog
		error exclude export extra-node-info gpu-bind gpu-freq gpus gpus-per-node gpus-per-socket gpus-per-task
		gres gres-flags het-group hint input job-name jobid licenses mem mem-bind mem-per-cpu mem-per-gpu
		mincpus mpi msg-timeout network nodefile nodelist nodes ntasks ntasks-per-core ntasks-per-gpu
		ntasks-per-node ntasks-per-socket open-mode output partition profile prolog qos relative reservation
		signal slurmd-debug sockets-per-node switches task-epilog task-prolog tasks-per-node thread-spec threads
		threads-per-core time time-min tmp tres-bind tres-per-task wait wckey`)
	// These copy the program, read it from a file, or run it where the wrapper is out of sight.
	srunOpaque = []string{"bcast", "multi-prog", "container", "environment", "uenv"}
)

const (
	srunBareLetters     = "EHOQXZlsuv"
	srunOptionalLetters = "IKk"
	srunValuedLetters   = "ABCDFGJLMNSTWbcdeimnopqrtwx"
)

func srunValues(option, next string) (int, bool) {
	if long, ok := strings.CutPrefix(option, "--"); ok {
		name, _, joined := strings.Cut(long, "=")
		switch {
		case slices.ContainsFunc(srunOpaque, func(o string) bool { return strings.HasPrefix(name, o) }):
			return 0, false
		case joined || slices.Contains(srunBare, name):
			return 0, true
		case slices.Contains(srunValued, name):
			return 1, true
		}
		return unknownValues(next)
	}
	rest := strings.TrimLeft(option[1:], srunBareLetters)
	switch {
	case rest == "" || strings.Contains(srunOptionalLetters, rest[:1]):
		return 0, true
	case len(rest) > 1:
		return 0, strings.Contains(srunValuedLetters, rest[:1])
	}
	return 1, strings.Contains(srunValuedLetters, rest)
}

// The options of Open MPI, Hydra (MPICH, Intel MPI) and PALS, by their number of
// values. They disagree on -d, which takes a number in PALS and nothing in Open MPI.
var mpiexecOptions = [][]string{
	strings.Fields(`allow-run-as-root bind-to-core bind-to-socket bycore bynode byslot display-allocation
		display-map enable-recovery d envall envnone genvall genvnone l label line-buffer merge-stderr-to-stdout
		no-transfer no-vni nolocal nooversubscribe noprefix oversubscribe pernode prepend-rank print-rank-map q
		quiet report-bindings single-node-vni tag-output timestamp-output transfer use-hwthread-cpus v verbose`),
	strings.Fields(`H N bind-to bootstrap c cpu-bind cpu-list cpu-set cpus-per-proc cpus-per-rank depth display
		envlist f genvlist host hostfile hosts iface launcher machinefile map-by mem-bind n np npernode
		npersocket output output-filename path perhost pmi ppn prefix rank-by rankfile rf rlimits stdin timeout tune wd wdir x`),
	strings.Fields(`env genv gmca mca pmixmca prtemca`),
}

// These read the programs from a file, or copy them.
var mpiexecOpaque = []string{"app", "configfile", "preload-binary", "s"}

func mpiexecValues(option, next string) (int, bool) {
	name, _, joined := strings.Cut(strings.TrimLeft(option, "-"), "=")
	n := slices.IndexFunc(mpiexecOptions, func(names []string) bool { return slices.Contains(names, name) })
	switch {
	case slices.Contains(mpiexecOpaque, name):
		return 0, false
	case joined:
		return 0, true
	case n < 0:
		return unknownValues(next)
	case name == "d":
		n, _ = unknownValues(next)
	case n == 2 && strings.Contains(next, "="): // NAME=VALUE, in place of NAME VALUE
		return 1, true
	}
	return n, true
}
