package cmdline

import (
	"maps"
	"slices"
	"strconv"
	"strings"
)

// An option is one of a launcher's.
type option struct {
	// name is its long name, with no dashes, if that is known.
	name string
	// values is the number of words after it that are its values, and joined a value within its own word.
	values int
	joined string
}

// A grammar reads the option in word. It gives false if its values cannot be told, or if a wrapper would change what runs.
type grammar func(word, next string) (option, bool)

// launchers are known by their exact names: a user's mpirun.sh has arguments of its own.
var launchers = map[string]grammar{
	"srun": srunOption, "flux": fluxOption, "mpiexec": mpiexecOption, "mpirun": mpiexecOption, "mpiexec.hydra": mpiexecOption,
	"mpiexec.mpich": mpiexecOption, "mpirun.mpich": mpiexecOption, "mpiexec.openmpi": mpiexecOption, "mpirun.openmpi": mpiexecOption,
}

// Launchers returns the names by which they are known.
func Launchers() []string { return slices.Sorted(maps.Keys(launchers)) }

// unknownValues counts those of an option that no table lists. No program is
// named like an option or a number, so before those nothing is in doubt.
func unknownValues(next string) (int, bool) {
	if _, err := strconv.Atoi(next); err == nil {
		return 1, true
	}
	return 0, strings.HasPrefix(next, "-")
}

// From srun(1). An optional value is always joined to its option.
var (
	srunBare = strings.Fields(`async bcast compress consolidate-segments contiguous disable-status exact exclusive external-launcher hold immediate
		kill-on-bad-exit label multi-prog nice no-allocate no-kill oom-kill-step overcommit overlap oversubscribe parsable preserve-env
		propagate pty quiet quit-on-interrupt reboot resv-ports send-libs
		spread-job spread-segments stepmgr unbuffered use-min-nodes verbose wait-for-children whole x11`)
	srunValued = strings.Fields(`accel-bind account acctg-freq bb bbf bcast-exclude begin chdir cluster-constraint clusters comment constraint
		container container-id core-spec cores-per-socket cpu-bind cpu_bind cpu-freq cpus-per-gpu cpus-per-task deadline delay-boot dependency distribution epilog
		error exclude export extra-node-info gpu-bind gpu-freq gpus gpus-per-node gpus-per-socket gpus-per-task
		gres gres-flags het-group hint ignore-signals input job-name jobid kv layout licenses mail-type mail-user max-pids mcs-label
		mem mem-bind mem-per-cpu mem-per-gpu mem-update mincpus mpi msg-timeout network nodefile nodelist nodes ntasks ntasks-per-core ntasks-per-gpu
		ntasks-per-node ntasks-per-socket open-mode output partition power prefer priority profile prolog qos relative relay-io reservation
		resources runtime segment signal slurmd-debug sockets-per-node step-dependency switches task-epilog task-prolog tasks-per-node thread-spec threads
		threads-per-core time time-min tmp treewidth tres-bind tres-per-task wait wckey`)
	// These copy the program, read it from a file, or run it where the wrapper is out of sight.
	srunOpaque = []string{"bcast", "multi-prog", "container", "environment", "uenv"}
)

const (
	srunBareLetters     = "EHOQXZlsuv"
	srunOptionalLetters = "IKk"
	srunValuedLetters   = "ABCDFGJLMNSTWbcdeimnopqrtwx"
)

// srunName returns the option that a name stands for. It may be cut short, so long as no other begins like it.
func srunName(name string) string {
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(srunBare, srunValued, srunOpaque))))
	matches := slices.DeleteFunc(all, func(whole string) bool { return !strings.HasPrefix(whole, name) })
	if len(matches) != 1 {
		return name
	}
	return matches[0]
}

// srunLetters names the short options that matter here.
var srunLetters = map[byte]string{
	'G': "gpus", 'B': "extra-node-info", 'D': "chdir", 'N': "nodes", 'c': "cpus-per-task", 'e': "error", 'i': "input", 'm': "distribution", 'n': "ntasks", 'o': "output",
}

func srunOption(word, next string) (option, bool) {
	o, ok := readSrunOption(word, next)
	return o, ok && !slices.ContainsFunc(srunOpaque, func(opaque string) bool { return strings.HasPrefix(o.name, opaque) })
}

// readSrunOption gives false only if the option's values cannot be told.
func readSrunOption(word, next string) (o option, ok bool) {
	if long, isLong := strings.CutPrefix(word, "--"); isLong {
		return longOption(long, next, srunName, srunBare, srunValued)
	}
	rest := strings.TrimLeft(word[1:], srunBareLetters)
	if rest == "" || strings.Contains(srunOptionalLetters, rest[:1]) {
		return o, true
	}
	if o.joined = rest[1:]; o.joined == "" {
		o.values = 1
	}
	o.name = srunLetters[rest[0]]
	return o, strings.Contains(srunValuedLetters, rest[:1])
}

// longOption reads the word after "--". A launcher's options, by their full names, are bare or take one value.
func longOption(word, next string, fullName func(string) string, bare, valued []string) (o option, ok bool) {
	name, value, joined := strings.Cut(word, "=")
	o, ok = option{name: fullName(name), joined: value}, true
	switch {
	case joined || slices.Contains(bare, o.name):
	case slices.Contains(valued, o.name):
		o.values = 1
	default:
		o.values, ok = unknownValues(next)
	}
	return o, ok
}

// The options of Open MPI, Hydra (MPICH, Intel MPI) and PALS, by their number of
// values. They disagree on -d, which takes a number in PALS and nothing in Open MPI.
var mpiexecOptions = [][]string{
	strings.Fields(`abort-on-failure allow-run-as-root bind-to-core bind-to-socket bycore bynode byslot display-allocation
		display-map enable-recovery d envall envnone exclusive genvall genvnone l label line-buffer merge-stderr-to-stdout
		no-abort-on-failure no-label no-line-buffer no-transfer no-vni nolocal nooversubscribe noprefix oversubscribe pernode
		prepend-rank print-rank-map q quiet report-bindings shared single-node-vni tag-output timestamp-output transfer
		use-hwthread-cpus v verbose`),
	strings.Fields(`H N arch bind-to bootstrap c cpu-bind cpu-list cpu-set cpus-per-proc cpus-per-rank depth display
		envlist exclude-tasks f file genvlist gpu-bind host hostfile hostlist hosts iface include-tasks launcher machinefile map-by
		mem-bind n np npernode npersocket output output-filename perhost pmi ppn prefix procinfo-file rank-by rankfile rf
		rlimits soft stdin timeout tune umask wd wdir x`),
	strings.Fields(`env genv gmca mca pmixmca prtemca`),
}

// These read the programs from a file, or copy them.
var mpiexecOpaque = []string{"app", "configfile", "preload-binary", "s"}

func mpiexecOption(word, next string) (o option, ok bool) {
	name, value, joined := strings.Cut(strings.TrimLeft(word, "-"), "=")
	o, ok = option{name: name, joined: value}, true
	switch n := slices.IndexFunc(mpiexecOptions, func(names []string) bool { return slices.Contains(names, name) }); {
	case slices.Contains(mpiexecOpaque, name):
		ok = false
	case joined:
	case n < 0:
		o.values, ok = unknownValues(next)
	case name == "d":
		o.values, _ = unknownValues(next)
	case n == 2 && strings.Contains(next, "="): // NAME=VALUE, in place of NAME VALUE
		o.values = 1
	default:
		o.values = n
	}
	return o, ok
}
