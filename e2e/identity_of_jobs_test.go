package e2e

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestNoRankJoinsANodeThatMayBeAnotherJobs(t *testing.T) {
	t.Parallel()
	// A step runs a second node, from the "same" or an "other" plan, or else a rank. Its job is the scheduler's.
	type step struct {
		job, plan, says string
	}
	for name, c := range map[string]struct {
		job   string
		steps []step
	}{
		"no scheduler":   {"", []step{{}, {plan: "same"}, {}, {plan: "other"}, {says: "two jobs were given"}}},
		"one allocation": {"7", []step{{job: "7"}, {job: "7", plan: "other"}, {job: "7", says: "two jobs were given"}}},
		"two jobs":       {"7", []step{{job: "8", says: "is that of job 7"}, {job: "8", plan: "other"}, {job: "7"}, {}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			state, plans := t.TempDir(), map[string]string{}
			for _, name := range []string{"same", "other"} {
				plan, file, _ := planOnLoopback(t, 1)
				treecache(t, plan...).ok(t)
				plans[name] = file
			}
			start := func(s step) *process {
				args := []string{"exec", "--dir", state, "--", "true"}
				if s.plan != "" {
					args = []string{"node", "--host", "127.0.0.1", "--job", plans[s.plan], "--dir", state, "--cache-size", "64MiB"}
				}
				return startProgram(t, "env", append([]string{"SLURM_JOB_ID=" + s.job, treecachePath}, args...)...)
			}
			first := start(step{job: c.job, plan: "same"})
			first.awaitOutput(t, "ready", 1)
			for _, s := range c.steps {
				if s.plan != "" {
					s.says = "another job is running there"
				}
				r := start(s).wait(t)
				assert.Equal(t, s.says == "", r.code == 0, "%v: %s", s, r.stderr)
				assert.Contains(t, r.stderr, s.says)
			}
			require.NoError(t, first.cmd.Process.Signal(syscall.SIGTERM))
			first.wait(t).ok(t)
			assertNothingIsLeft(t, state)
		})
	}
}

func TestAJobThatARankHasSubmittedIsNoRank(t *testing.T) {
	c := inCentre(t, `cat >next <<'END'
#!/bin/sh
treecache run -q -- srun -N1 -n1 cat {treecache}/shared/storage/env/data
# Slurm can drop the output of a step that it ends.
srun -n2 sh -c 'treecache run -q -- true 2>>refusals' || echo refused
END
batch --nodes=2 --wrap 'srun sh -c "[ \$SLURM_PROCID = 1 ] || PMI_SIZE=2 sbatch -Q -N2 -o chained -e /dev/null next"'
cat chained`)
	assert.Equal(t, "cached\nrefused\n", c.stdout)
	assert.Contains(t, c.file(t, "refusals"), "each rank would start a cache of its own")
}

func TestAProcessThatSetsItsTitleKeepsItsKindOfErrors(t *testing.T) {
	t.Parallel()
	const titled = `perl -e '$0 = "backup"; open F, "<", $ARGV[0] or print "handled\n"' $TREECACHE_PREFIX$S/deep/a.py`
	for name, c := range map[string]struct {
		plain, line, stdout string
	}{
		"the rank":             {"1", "exec " + titled, "handled\n"},
		"a child":              {"1", titled + "; true", "handled\n"},
		"one that has not":     {"0", titled + "; true", ""},
		"a child that dropped": {"1", `env -i sh -c '"$@"; true' - ` + titled + "; true", ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			top := writeTree(t, map[string]int{"deep/a.py": 1})
			r := startProgram(t, "env", "TREECACHE_PLAIN_ERRORS="+c.plain, "S="+top, treecachePath, "local", "-q", "--nodes", "1", "--",
				"sh", "-c", "echo >>$S/deep/a.py; "+c.line).wait(t)
			assert.Equal(t, c.stdout, r.stdout)
			assert.Equal(t, c.stdout != "", r.code == 0, r.stderr)
		})
	}
}

func TestTheMountsOfEndedStepsAreLetGo(t *testing.T) {
	needRoot(t)
	t.Parallel()
	early := startProgram(t, "unshare", "-m", "sh", "-c", "echo ready; exec cat") // so it lacks the node's mount
	early.awaitOutput(t, "ready", 1)
	c := startLoneNode(t)
	const steps, spare = 40, 10
	supervisor := c.ownProcesses(t)[0]
	open := func() int {
		return strings.Count(shell(t, "/", fmt.Sprintf("ls /proc/%d/fd /proc/%d/fd", supervisor, c.child(t, 0, "lifeline"))), "\n")
	}
	before := open()
	startProgram(t, "nsenter", "-m", "-t", fmt.Sprint(early.cmd.Process.Pid), "sh", "-ec",
		`for i in $(seq $2); do unshare -m $0 exec --dir $1 -- true; done`,
		treecachePath, c.state, fmt.Sprint(steps)).wait(t).ok(t)
	assert.Less(t, open(), before+spare)

	queued := shell(t, "/", fmt.Sprintf(`cat /proc/%d/fdinfo/* 2>/dev/null | awk '$1 == "scm_fds:" { n += $2 } END { print n + 0 }'`, supervisor))
	var n int
	_, err := fmt.Sscan(strings.TrimSpace(queued), &n)
	require.NoError(t, err)
	assert.Less(t, n, spare, "connections that the supervisor keeps in its sockets")
}
