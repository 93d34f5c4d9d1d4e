package cmdline

import (
	"slices"
	"strings"
)

// fluxSubcommand returns the index of the first word after flux's name that is no option, or the command's length.
func fluxSubcommand(command []string, name int) int {
	at := name + 1
	for at < len(command) && strings.HasPrefix(command[at], "-") {
		at++
	}
	return at
}

// LeavesFlux reports whether a line that begins with flux hands its environment to another instance, which is to Flux what a job is to Slurm.
func LeavesFlux(command []string) bool {
	own := command[1:min(fluxSubcommand(command, 0)+1, len(command))]
	return slices.ContainsFunc(own, func(word string) bool {
		return slices.Contains([]string{"batch", "alloc", "-p", "--parent", "-r", "--root"}, word)
	})
}

// fluxLauncher returns the index of flux's subcommand if that launches ranks in this instance, or else -1.
func fluxLauncher(command []string, name int) int {
	at := fluxSubcommand(command, name)
	if at == len(command) || LeavesFlux(command[name:]) || !slices.Contains([]string{"run", "submit", "bulksubmit"}, command[at]) {
		return -1
	}
	return at
}

// From flux-run(1) and flux-submit(1).
var (
	fluxBare   = strings.Fields(`debug-emulate dry-run exclusive help jps label-io list-plugins progress quiet unbuffered verbose wait watch`)
	fluxValued = strings.Fields(`add-file bank bcc begin-time cc cores cores-per-task cwd dependency env env-file env-remove error flags
		gpus-per-node gpus-per-task input job-name log log-stderr nodes ntasks output queue requires rlimit setattr setopt signal
		taskmap tasks-per-core tasks-per-node time-limit urgency wait-event`)
)

const fluxBareLetters, fluxValuedLetters = "hluvx", "BNScgnoqt"

func fluxOption(word, next string) (o option, ok bool) {
	if long, isLong := strings.CutPrefix(word, "--"); isLong {
		return longOption(long, next, func(name string) string { return name }, fluxBare, fluxValued)
	}
	rest := strings.TrimLeft(word[1:], fluxBareLetters)
	if len(rest) == 1 {
		o.values = 1
	}
	return o, rest == "" || strings.Contains(fluxValuedLetters, rest[:1])
}
