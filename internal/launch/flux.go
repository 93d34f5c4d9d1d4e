package launch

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

// flux reaches hosts through the brokers of the Flux instance that this process is in, which takes nothing from the user's jobs.
type flux struct {
	// path is found at the start, before a shim of that name comes on PATH.
	path string
	// brokers gives the host of each broker, by its rank. A host may have several.
	brokers []string
}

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
	brokers, err := hostlist.Expand(string(list))
	a.executor = flux{ask.Path, brokers}
	return a, err
}

// deploy does not use one `flux exec` for all hosts, since that passes on no input while any of its brokers hangs.
func (flux) deploy(ctx context.Context, f *Fleet, seeds, hosts []string) {
	f.startEach(ctx, seeds, hosts)
}

func (x flux) command(ctx context.Context, host string, argv []string) *exec.Cmd {
	if isLocal(host) {
		return background(ctx, argv)
	}
	return background(ctx, slices.Concat(
		// A broker kills the command of a `flux exec` that dies, and the cache must outlast a launcher that does.
		// Without stdbuf it would hold an agent's messages until the end.
		systemShell(), []string{"-c", `trap "" PIPE; exec /usr/bin/stdbuf -oL "$0" "$@"`},
		[]string{x.path, "exec", "--quiet", "--dir=/", fmt.Sprint("--rank=", slices.Index(x.brokers, host))},
		// Flux passes on the whole environment, which would send each host's shell to look for libraries on storage.
		systemShell(), []string{"-c", `unset LD_LIBRARY_PATH LD_PRELOAD; exec "$0" "$@"`},
		argv))
}
