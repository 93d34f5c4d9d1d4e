package launch

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"kestrel.example/treecache/internal/control"
	"kestrel.example/treecache/internal/launch/hosts"
	"kestrel.example/treecache/internal/launch/relay"
	"kestrel.example/treecache/internal/launch/wrap"
)

const (
	// mostSeeds is how many hosts the launcher itself sends the program and the description. Any one will do.
	mostSeeds = 3
	// seedRounds is how often it tries more, while none has started.
	seedRounds = 4
	// seedWait is how long it waits for the other seeds, once one has started.
	seedWait = 500 * time.Millisecond
)

// heardVariable holds a line of the agent's input that its shell has read.
const heardVariable = "TREECACHE_HEARD"

// The parts of the shell command that starts an agent. It takes the pass from its input, makes the launch's
// private directory, and gets the program. It fails if that directory exists, so nobody else can have prepared it.
// The umask alone would not close it, since a default ACL overrides that.
// It works from within, since only the agent checks that nobody can swap the directory.
var (
	shellTag = tag("${dir##*/}")
	// A login's settings would send each command here to look on shared storage.
	prologue = `cd /; unset LD_LIBRARY_PATH LD_PRELOAD ` + relay.SourcesVariable + ` ` + heardVariable + `; umask 077; PATH=/usr/bin:/bin:$PATH no_room="--tmp-dir cannot hold treecache:"; ` +
		`dir=$1 program=$2 size=$3 sha256=$4 settings=$5 host=${6:-$SLURMD_NODENAME} place=${7:-$SLURM_NODEID} seeds=$8; shift 8; ` +
		`fail() { echo "` + shellTag.line(message{failed, "$host", "$1"}) + `"; exit 1; }; ` +
		`taken() { why="another user has made $dir, where this job's ranks would look for treecache"; ` +
		`echo "` + shellTag.line(message{harmed, "$host", "$why"}) + `"; fail "$why"; }; ` +
		`echo "` + shellTag.line(message{reachable, "$host", "$" + stepVariable}) + `"; read -r ` + relay.PassVariable + ` || exit 0; export ` + relay.PassVariable + `; ` +
		`why=$(mkdir -m 700 "$dir" 2>&1) || { ` + wrap.IsOwn("$dir") + ` || { [ -e "$dir" ] || [ -L "$dir" ] && taken; }; ` +
		`fail "--tmp-dir must be a directory of each host's own: $why"; }; cd "$dir" && [ -O . ] || taken; ` +
		`why=$(mkdir -m 700 bin 2>&1) || { rmdir "$dir"; fail "$no_room ${why##*: }"; }; trap 'rm -f "$program"; rmdir bin "$dir"' EXIT; `
	receive = `why=$(head -c "$size" 2>&1 >"$program") || fail "$no_room ${why##*: }"; [ "$(wc -c <"$program")" = "$size" ] || exit 1; `
	// While it waits for other hosts, it must notice that the launch has ended.
	pause = `pause() { sleep "$1"; read -rt 0 || return; read -r line && [ "$line" = "${line#` + control.EndMark + `}" ] || exit 0; ` +
		`[ "$line" = "${line#` + control.GoOnMark + `}" ] || return 0; export ` + heardVariable + `=$line; }; `
	epilogue = ` chmod 700 "$program"; [ -x "$program" ] || fail "--tmp-dir must let programs run"; exec "$program" ` + AgentCommand + ` "$dir" "$settings" "$host"`
)

// bootstrap returns the command that starts an agent, but for its place. It is a seed's if isSeed, and is then given the other seeds' relays.
func (f *Fleet) bootstrap(isSeed bool, otherSeeds ...string) []string {
	shell := []string{"/bin/bash", "--norc", "-pc", prologue + pause + relay.FetchScript + epilogue}
	if isSeed {
		shell = []string{"/bin/sh", "-c", prologue + receive + epilogue}
	}
	settings := f.settings
	settings.Seeds = otherSeeds
	encoded, _ := json.Marshal(settings) // never fails
	return append(shell, "treecache", f.Dir, wrap.ProgramName, strconv.Itoa(len(f.executable)), f.sha256, string(encoded))
}

// atPlace completes a bootstrap for a place in tree. An empty host and place are left to Slurm.
func atPlace(bootstrap []string, host, place string, tree relay.Tree) []string {
	return slices.Concat(bootstrap, []string{host, place, strconv.Itoa(tree.Seeds)}, tree.Sources)
}

// deploy starts an agent on each host: first on the seeds, and then on the rest, which fetch from those.
func (f *Fleet) deploy(ctx context.Context) {
	seeds, rest := f.startSeeds(ctx)
	if len(seeds) > 0 && len(rest) > 0 {
		f.transport.deploy(ctx, f, seeds, rest)
	}
}

// startSeeds returns the relays of the seeds that have started and then of those that still may, and the hosts that it has not tried.
func (f *Fleet) startSeeds(ctx context.Context) (relays, rest []string) {
	rest = slices.Clone(f.hosts)
	var (
		seeds        []string
		rounds       int
		began, first time.Time // the last round, and the first success
	)
	for ; !f.isStopping(); time.Sleep(pollEvery) {
		started, pending := f.tracker.sift(seeds, listening)
		if len(started) > 0 && first.IsZero() {
			first = time.Now()
		}
		switch {
		case len(started) > 0 && (pending == 0 || time.Since(first) > seedWait):
			for _, host := range seeds {
				if _, may := f.tracker.sift([]string{host}, listening); may > 0 && !slices.Contains(started, host) {
					started = append(started, host)
				}
			}
			relays = f.relaysOf(started)
			f.tracker.skip(seeds, reachable, time.Now())
			return relays, rest
		case len(started) > 0 || pending > 0 && time.Since(began) < stragglerWait:
		case rounds < seedRounds && len(rest) > 0:
			// Neighbours fail together, so seeds lie far apart. In a small job, losing them all is losing the majority.
			old := len(seeds)
			for i := min(mostSeeds, (len(rest)+1)/2); i > 0; i-- {
				at := (i - 1) * len(rest) / mostSeeds
				host := rest[at]
				seeds, rest = append(seeds, host), slices.Delete(rest, at, at+1)
			}
			for i := old; i < len(seeds); i++ {
				f.transport.startSeed(ctx, f, seeds[i], f.relaysOf(slices.Concat(seeds[:i], seeds[i+1:])))
			}
			rounds, began = rounds+1, time.Now()
		case pending == 0:
			f.markFailed(rest, fmt.Sprintf("not tried, since the first %d failed", len(seeds)))
			return nil, nil
		}
	}
	return nil, nil
}

func (shells) deploy(ctx context.Context, f *Fleet, seeds, hosts []string) {
	if f.allocation.Slurm != nil {
		f.startSteps(ctx, seeds, hosts)
	} else {
		f.spread(ctx, seeds, hosts)
	}
}

func (shells) startSeed(ctx context.Context, f *Fleet, host string, others []string) {
	ctx, cancel := context.WithCancel(ctx)
	c := f.allocation.Command(ctx, host, atPlace(f.bootstrap(true, others...), host, "0", relay.Tree{}))
	f.spawned.Go(func() { f.runAgents(c, cancel, hosts.NewRoll([]string{host}), true) })
}

// tree returns the tree that leads from the relays of seeds to hosts.
func (f *Fleet) tree(seeds, hosts []string) relay.Tree {
	return relay.NewTree(seeds, f.relaysOf(hosts))
}

// relaysOf returns where each of hosts has its relay, or is expected to.
func (f *Fleet) relaysOf(hosts []string) (addresses []string) {
	for _, host := range hosts {
		o := f.tracker.reservationOf(host)
		address := f.allocation.Address(cmp.Or(o.Host, host))
		addresses = append(addresses, net.JoinHostPort(address, strconv.Itoa(cmp.Or(o.RelayPort, f.settings.RelayPort))))
	}
	return addresses
}
