package hosts

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"

	"kestrel.example/treecache/internal/launch/hostlist"
)

// ownsFluxInstance reports whether this process has a whole instance, as the script of `flux batch` does. A task of one of its jobs has only its own host.
func ownsFluxInstance() bool { return os.Getenv("FLUX_URI") != "" && os.Getenv("FLUX_JOB_ID") == "" }

func fluxAllocation(ctx context.Context) (a Allocation, err error) {
	ask := exec.CommandContext(ctx, "flux", "getattr", "hostlist")
	list, err := ask.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = errors.New(strings.TrimSpace(string(exit.Stderr)))
	}
	if err != nil {
		return a, fmt.Errorf("ask Flux for its hosts: %w; name them with --hosts, or unset FLUX_URI", err)
	}
	if a.Hosts, err = hostlist.Parse(string(list)); err != nil {
		return a, err
	}
	a.Shell = Shell{Words: []string{ask.Path}, IsFlux: true} // found before a shim of that name comes on PATH
	brokers, err := hostlist.Expand(string(list))
	a.ranks = map[string]int{}
	for rank, host := range slices.Backward(brokers) {
		a.ranks[host] = rank
	}
	return a, err
}

// fluxExec returns the command that runs argv by the broker of a rank, which takes nothing from the user's jobs.
// One `flux exec` for all hosts would pass on no input while any of its brokers hangs.
func fluxExec(flux string, rank int, argv []string) []string {
	return slices.Concat(
		// Without stdbuf, `flux exec` would hold an agent's messages until the end.
		SystemShell(), []string{"-c", `trap "" PIPE; exec /usr/bin/stdbuf -oL "$0" "$@"`},
		[]string{flux, "exec", "--quiet", "--dir=/", fmt.Sprint("--rank=", rank)},
		// Flux passes on the whole environment, which would send each host's shell to look for libraries on storage.
		// A broker kills the process group of a command whose `flux exec` dies, and the cache must outlast the host that started it.
		SystemShell(), []string{"-c", `unset LD_LIBRARY_PATH LD_PRELOAD; exec /usr/bin/setsid -w "$0" "$@"`},
		argv)
}
