package e2e

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/mount/fuse"
)

// The supervisor is paused, so that the rank surely searches while it has no mount process.
func TestARankRunsNoOtherProgramWhenItsMountProcessDies(t *testing.T) {
	ownCores(t, 4)
	dir := t.TempDir()
	shell(t, dir, `for v in wanted other; do mkdir -p $v/bin; printf '#!/bin/sh\necho %s\n' $v >$v/bin/tool; chmod +x $v/bin/tool; done`)
	for _, flag := range []string{"--software", "--in-place"} {
		c := &cluster{state: t.TempDir()}
		c.process = startLocal(t, c.state, 1, fmt.Sprintf("echo ready; read _; PATH=$TREECACHE_PREFIX%s/wanted/bin:%[1]s/other/bin; tool", dir), flag, dir+"/wanted")
		c.awaitOutput(t, "ready", 1)
		mountProcess := c.child(t, 0, "front")
		require.NoError(t, c.cmd.Process.Signal(syscall.SIGSTOP))
		time.Sleep(100 * time.Millisecond)
		assert.NoError(t, syscall.Kill(mountProcess, syscall.SIGKILL))
		time.Sleep(100 * time.Millisecond)
		_, err := fmt.Fprintln(c.stdin)
		assert.NoError(t, err)
		// A stopped supervisor has the kernel resume it, which a starved one could not.
		for end := time.Now().Add(7 * time.Second); time.Now().Before(end); time.Sleep(time.Millisecond) {
			_ = c.cmd.Process.Signal(syscall.SIGSTOP) // it may have run for a moment, and ended
		}
		_ = c.cmd.Process.Signal(syscall.SIGCONT)
		r := c.wait(t)
		assert.Equal(t, result{"ready\nwanted\n", r.stderr, 0}, r, flag)
	}
}

// startLoneNode runs a job of one node, whose ranks are not its supervisor's children.
func startLoneNode(t *testing.T, flags ...string) *cluster {
	plan, job, _ := planOnLoopback(t, 1)
	treecache(t, append(plan, flags...)...).ok(t)
	c := &cluster{state: t.TempDir()}
	t.Cleanup(func() { assert.NoError(t, fuse.Detach(c.prefix(0))) }) // a killed supervisor leaves it
	// To hang a child of this process would confuse the wait for it.
	c.process = startProgram(t, "timeout", "--foreground", "1h", treecachePath, "node", "--host", "127.0.0.1", "--job", job, "--dir", c.state, "--cache-size", "64MiB")
	c.awaitOutput(t, "ready", 1)
	return c
}

// A loss is what befalls the processes of a lone node.
type loss struct {
	// held hang for good, and then killed are killed, in order. With neither, the node is told to end.
	held, killed []string
	// ruined says that no mount process can follow the one that is killed.
	ruined bool
	// leads says that the rank leads a process group, as under srun and mpirun.
	leads bool
	// watched spares the ranks' watcher, which would stand in for any of the others.
	watched bool
	// at is when it strikes, if not at once. The processes are found beforehand, which is slow on a busy machine.
	at time.Time
}

func (l loss) strike(t *testing.T, c *cluster) {
	pids := map[string]int{"supervisor": processesMentioning(c.state + " --cache-size")[0], "front": c.child(t, 0, "front")}
	for _, pid := range processesMentioning("lifeline-process " + c.state) {
		pids["lifeline"] = pid
	}
	var watchers []int
	if !l.watched {
		watchers = c.watchers()
	}
	time.Sleep(time.Until(l.at))
	for _, pid := range watchers {
		kill(t, pid)
	}
	for _, role := range l.held {
		require.Contains(t, pids, role)
		hang(t, pids[role])
		killAtEnd(t, pids[role])
	}
	for _, role := range l.killed {
		require.Contains(t, pids, role)
		if role == "front" && l.ruined {
			ruin(t, pids[role])
		} else {
			kill(t, pids[role])
		}
		time.Sleep(100 * time.Millisecond)
	}
	if l.held == nil && l.killed == nil {
		require.NoError(t, c.cmd.Process.Signal(syscall.SIGTERM))
		assert.Equal(t, 1, c.wait(t).code, "it was ended under its rank")
	}
}

func TestNoRankRunsAnotherProgramWhicheverOfItsNodesProcessesAreLost(t *testing.T) {
	ownCores(t, 8)
	dir := t.TempDir()
	shell(t, dir, `for v in wanted other; do mkdir -p $v/bin; printf '#!/bin/sh\necho %s\n' $v >$v/bin/tool; chmod +x $v/bin/tool; done`)
	for name, loss := range map[string]loss{
		"supervisor held":   {held: []string{"supervisor"}, killed: []string{"front"}},
		"supervisor killed": {killed: []string{"supervisor"}},
		"lifeline held":     {held: []string{"lifeline"}, killed: []string{"front"}, ruined: true},
		"both held":         {held: []string{"supervisor", "lifeline"}, killed: []string{"front"}, leads: true},
		"only the tether":   {held: []string{"front", "lifeline"}, killed: []string{"supervisor"}, leads: true},
		"all killed":        {killed: []string{"lifeline", "supervisor"}, leads: true},
		"front hung too":    {held: []string{"supervisor", "front"}},
		"node ended":        {},
	} {
		for layout, flags := range map[string][]string{"unnamed": nil, "software": {"--software", dir + "/wanted"}, "in place": {"--in-place", dir + "/wanted"}} {
			t.Run(name+", "+layout, func(t *testing.T) {
				t.Parallel()
				c := startLoneNode(t, flags...)
				// It is a child of the rank that searches.
				argv := []string{"env", fmt.Sprintf("PATH=%s%s/wanted/bin:%[2]s/other/bin:/usr/bin", c.prefix(0), dir),
					treecachePath, "exec", "--dir", c.state, "--", "/bin/sh", "-c", `/bin/sh -c 'echo ready; read _; tool'; echo went on`}
				if loss.leads {
					argv = append([]string{"setsid"}, argv...)
				}
				rank := startProgram(t, argv[0], argv[1:]...)
				rank.awaitOutput(t, "ready", 1)
				loss.strike(t, c)
				began := time.Now()
				assert.Equal(t, result{stdout: "ready\n", code: -1}, rank.wait(t))
				assert.Less(t, time.Since(began), 30*time.Second)
			})
		}
	}
}

// Ranks must have been killed before the first of their calls fails. On one core, a rank that is woken runs at once.
func TestNoCallFailsWhenAllOfANodesProcessesAreKilledTogether(t *testing.T) {
	ownCores(t, 4)
	const search = `import itertools, os, sys
print("ready", flush=True)
for i in itertools.count():
    try: os.stat("%s/%d.%d" % (sys.argv[1], os.getpid(), i))
    except FileNotFoundError: pass
    except OSError: os.write(1, b"went on")`
	dir := t.TempDir()
	for range 10 {
		c := startLoneNode(t)
		var ranks []*process
		for range 4 {
			rank := startProgram(t, "env", "PYTHONPATH="+c.prefix(0)+dir, treecachePath, "exec", "--dir", c.state, "--", systemPython, "-c", search, c.prefix(0)+dir)
			rank.awaitOutput(t, "ready", 1)
			ranks = append(ranks, rank)
		}
		c.killWatchers(t)
		own := []int{c.child(t, 0, "front"), c.child(t, 0, "lifeline"), processesMentioning(c.state + " --cache-size")[0]}
		shell(t, dir, fmt.Sprintf(`core=$(taskset -pc $$ | grep -o '[0-9]*$'); for p in %d %d %d %d %d %d %d; do taskset -apc $core $p; done; taskset -c $core kill -9 %[1]d %[2]d %[3]d ||
			[ ! -e /proc/%[2]d ] # the supervisor may end the lifeline first`,
			own[0], own[1], own[2], ranks[0].cmd.Process.Pid, ranks[1].cmd.Process.Pid, ranks[2].cmd.Process.Pid, ranks[3].cmd.Process.Pid))
		for _, rank := range ranks {
			assert.Equal(t, result{stdout: "ready\n", code: -1}, rank.wait(t))
		}
	}
}

func TestARankWithNoEnvironmentIsKilledWhenItsMountProcessAndSupervisorHang(t *testing.T) {
	ownCores(t, 4)
	dir := filesNamed(t, "a")
	c := startLoneNode(t)
	rank := startProgram(t, "env", "PYTHONPATH="+c.prefix(0)+dir, treecachePath, "exec", "--dir", c.state, "--",
		"sh", "-c", `exec env -i sh -c 'echo ready; read _; [ -e $0.py ]; echo went on' $0`, c.prefix(0)+dir+"/b")
	rank.awaitOutput(t, "ready", 1)
	loss{held: []string{"supervisor", "front"}}.strike(t, c)
	assert.Equal(t, result{stdout: "ready\n", code: -1}, rank.wait(t))
}

func TestAReaderOfInputGetsAnErrorWhenItsMountProcessAndSupervisorHang(t *testing.T) {
	ownCores(t, 4)
	dir := filesNamed(t, "a")
	c := startLoneNode(t)
	rank := startProgram(t, treecachePath, "exec", "--dir", c.state, "--", "sh", "-c", `echo ready; read _; LC_ALL=C cat "$0"`, c.prefix(0)+dir+"/a")
	rank.awaitOutput(t, "ready", 1)
	loss{held: []string{"supervisor", "front"}}.strike(t, c)
	began := time.Now()
	assert.Regexp(t, "not connected|connection abort", rank.wait(t).stderr)
	assert.Less(t, time.Since(began), 30*time.Second)
}

func TestNoRankOrChildGoesOnWhenSlurmKillsTheCachesStep(t *testing.T) {
	ownCores(t, 4)
	c := inCentre(t, `cat >search.py <<'END'
import itertools, os, socket, time
open("started-%s-%s" % (socket.gethostname(), os.environ["SLURM_LOCALID"]), "w")
log = os.open("went-on", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
for i in itertools.count():
    try: os.stat("%s/shared/storage/env/%d.%d" % (os.environ["TREECACHE_PREFIX"], os.getpid(), i))
    except FileNotFoundError: time.sleep(0.001)
    except OSError: os.write(log, b"x")
END
as-user sbatch --quiet --nodes=4 --ntasks-per-node=2 <<'END'
#!/bin/sh
PATH=/shared/storage/env:$PATH treecache run --software /shared/storage/env --in-place /shared/storage/env -- srun --job-name=ranks --kill-on-bad-exit=0 sh -c 'python3 search.py; echo >>went-on'
echo $? >status
END
for node in n1 n2 n3 n4; do await test -e started-$node-0 -a -e started-$node-1; done
scancel --signal=KILL $(squeue --steps --noheader --format="%i %j" | sed -n "s| treecache$||p")
await idle
batch --nodes=4 <<'END'
#!/bin/sh
treecache run -- srun true
END`)
	assert.Empty(t, c.file(t, "went-on"))
	assert.Equal(t, "137\n", c.file(t, "status"))
}
