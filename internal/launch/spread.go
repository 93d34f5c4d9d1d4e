package launch

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/launch/fanout"
	"kestrel.example/treecache/internal/launch/hosts"
)

const (
	// launchersBranches is fewer than a spawner's, which leaves room for heads that are slow or lost. Three levels then reach 20,800 hosts.
	launchersBranches = 8
	// hopWait is how long hosts have to show that they reach each other, if the launcher could also do without that.
	hopWait = 3 * time.Second
)

// spread starts agents on the named hosts by ssh or flux exec: in branches, if they are many and can reach each other.
func (f *Fleet) spread(ctx context.Context, seeds, names []string) {
	rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] }) // neighbours fail together, and the first are heads
	shell := f.allocation.Shell
	w := &spawner{
		branch: branch{Dir: f.Dir, Shell: shell, Bootstrap: f.bootstrap(false), Tree: f.tree(seeds, names)},
		input:  fanout.NewLog(), output: f.hearSpawned, open: shell.Open, heard: map[string]stage{}, canReach: true,
	}
	var here, others []member
	var targets []hosts.Target
	for place, name := range names {
		m := member{Target: f.allocation.Target(name), Place: place}
		if hosts.IsLocal(name) { // its agent is to be this process's child
			here = append(here, m)
		} else {
			others, targets = append(others, m), append(targets, m.Target)
		}
	}
	most, patience := mostCommands(), hopWait
	if len(targets) > most {
		patience = lateWait
	}
	leaves := min(most, mostLeaves)
	if len(targets) > leaves && !shell.Hops(ctx, targets, patience) {
		if leaves = most; len(targets) > most {
			f.markFailed(names, fmt.Sprintf("this machine can start only %d hosts itself, and the hosts cannot reach each other by %s; "+
				"allow that, or run `treecache plan` and start `treecache node` with your own launcher", most, shell.Words[0]))
			return
		}
	}
	go func() {
		defer w.input.End()
		f.feed(w.input, false)
	}()
	w.reach(ctx, append(deal(others, leaves, launchersBranches), here))
}

// hearSpawned handles a line from the launcher's spawner.
func (f *Fleet) hearSpawned(line string) {
	switch m, isMessage := tagOf(f.Dir).parse(line); {
	case m.stage == lost:
		f.markFailed([]string{m.host}, m.detail)
	case isMessage:
		f.handle(m)
	case line != "":
		f.forward(line)
	}
}

// mostCommands returns how many this process can run at once. Each takes three descriptors, a process and a thread, of which Go allows 10,000.
func mostCommands() int {
	const spare, most = 60, 9000
	var files, threads unix.Rlimit
	_, _ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files), unix.Getrlimit(unix.RLIMIT_NPROC, &threads) // neither fails
	return int(min((max(files.Cur, spare)-spare)/3, (max(threads.Cur, spare)-spare)/2, most))
}
