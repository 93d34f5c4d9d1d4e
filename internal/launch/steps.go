package launch

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"kestrel.example/treecache/internal/launch/hosts"
	"kestrel.example/treecache/internal/launch/relay"
)

// startSteps starts a step on the named hosts, or in a heterogeneous job one for each of their groups.
func (f *Fleet) startSteps(ctx context.Context, seeds, names []string) {
	byGroup := map[string][]string{}
	for _, host := range names {
		group := f.allocation.Slurm.Groups[host]
		byGroup[group] = append(byGroup[group], host)
	}
	for _, group := range byGroup {
		f.spawned.Go(func() { f.startStep(ctx, seeds, hosts.NewRoll(group)) })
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
func (f *Fleet) startStep(ctx context.Context, seeds []string, r *hosts.Roll) {
	list, err := os.CreateTemp(f.LauncherDir(), "hosts-") // their names may be too long for an argument
	if err == nil {
		_, err = fmt.Fprintln(list, strings.Join(r.Hosts, "\n"))
		err = errors.Join(err, list.Close())
	}
	if err != nil {
		f.markFailed(r.Hosts, err.Error())
		return
	}
	// Slurm passes a step's arguments down a tree of its own, so they can hold ours.
	tree := f.tree(seeds, r.Hosts)
	own, cancel := context.WithCancel(ctx)
	step := f.allocation.Slurm.Step(own, list.Name(), r.Hosts, stepCommand(tree, r.Hosts, atPlace(f.bootstrap(false), "", "", tree)))
	r.Spare = func(spare *hosts.Roll, silent []string) {
		f.tracker.skip(silent, listening, time.Now().Add(spare.Patience))
		if !f.isStopping() {
			f.spawned.Go(func() { f.startStep(ctx, seeds, spare) })
		}
	}
	f.runAgents(step, cancel, r, false)
}

// countsTasks returns Cache.CountsTasks, once f's transport is chosen.
func (f *Fleet) countsTasks() bool { return f.takesSteps() && f.allocation.Slurm.HindersCounting() }

// takesSteps reports whether the agents run in Slurm steps of their own.
func (f *Fleet) takesSteps() bool {
	_, byShells := f.transport.(shells)
	return byShells && f.allocation.InSteps()
}
