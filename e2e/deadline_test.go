package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/standin"
)

func TestAShortDeadlineEndsTheWaitForStalledStorage(t *testing.T) {
	ownCores(t, 4)
	server := serveStandin(t, standin.Config{Dir: filesNamed(t, "a")})
	top := mountStandin(t, server, "job")
	c := startCluster(t, 2, "--deadline", "8s")
	server.SetMode(standin.Stall)
	defer server.SetMode(standin.Up)
	began := time.Now()
	_, err := os.ReadFile(c.prefix(1) + top + "/a")
	require.ErrorIs(t, err, syscall.EIO)
	assert.InDelta(t, 7, time.Since(began).Seconds(), 1)
}

func TestALongDeadlineOutlastsAFailoverOfStorage(t *testing.T) {
	ownCores(t, 8)
	for _, mode := range []standin.Mode{standin.Stall, standin.Fail} {
		t.Run(string(mode), func(t *testing.T) {
			t.Parallel()
			server := serveStandin(t, standin.Config{Dir: filesNamed(t, "a")})
			top := mountStandin(t, server, "job")
			c := startCluster(t, 2, "--deadline", "2m")
			server.SetMode(mode)
			time.AfterFunc(32*time.Second, func() { server.SetMode(standin.Up) })
			got, err := os.ReadFile(c.prefix(1) + top + "/a")
			require.NoError(t, err)
			assert.Equal(t, "a", string(got))
		})
	}
}

func TestADeadlineThatNoJobCouldKeepIsRefused(t *testing.T) {
	t.Parallel()
	assert.Contains(t, treecache(t, "local", "--nodes", "1", "--deadline", "1s", "--", "true").stderr, "--deadline must be from 5s")
}

func TestACallThatHasWaitedLongEndsInTimeThoughTheMountProcessHangs(t *testing.T) {
	ownCores(t, 8)
	for name, held := range map[string][]string{"alone": {"front"}, "with the supervisor": {"supervisor", "front"}, "with the lifeline": {"lifeline", "front"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := serveStandin(t, standin.Config{Dir: filesNamed(t, "a")})
			top := mountStandin(t, server, "job")
			c := startLoneNode(t)
			server.SetMode(standin.Stall)
			defer server.SetMode(standin.Up)
			began := time.Now()
			reader := c.startRank(t, "env", "LC_ALL=C", "cat", c.prefix(0)+top+"/a")
			require.Eventually(t, func() bool { return c.watchers() != nil }, patience, 100*time.Millisecond)
			loss{held: held, at: began.Add(20 * time.Second)}.strike(t, c)
			want := "Input/output error" // from the next mount process
			if held[0] == "supervisor" {
				want = "not connected|connection abort"
			}
			assert.Regexp(t, want, reader.wait(t).stderr)
			assert.Less(t, time.Since(began), 30*time.Second)
			t.Log(time.Since(began))
		})
	}
}

// The cgroup freezer is how Slurm suspends a job.
func TestAJobThatIsSuspendedForLongerThanItsDeadlineGoesOn(t *testing.T) {
	ownCores(t, 4)
	needRoot(t)
	t.Parallel()
	server := serveStandin(t, standin.Config{Dir: filesNamed(t, "a")})
	top := mountStandin(t, server, "job")
	defer server.SetMode(standin.Up)
	group := strings.TrimSpace(startProgram(t, "sh", "-ec",
		`mktemp -d "$(findmnt -nft cgroup2 -o TARGET)$(sed -n 's/^0:://p' /proc/self/cgroup)/suspended-XXXXXX"`).wait(t).ok(t))
	freeze := func(state string) error { return os.WriteFile(group+"/cgroup.freeze", []byte(state), 0) }
	defer func() {
		assert.NoError(t, os.WriteFile(group+"/cgroup.kill", []byte("1"), 0))
		assert.Eventually(t, func() bool { return os.Remove(group) == nil }, patience, 10*time.Millisecond)
	}()
	gate := filepath.Join(t.TempDir(), "go")
	job := startProgram(t, "sh", "-c", `echo 0 >$0/cgroup.procs; exec "$@"`, group, treecachePath, "local", "-q", "--nodes", "2", "--", "sh", "-c",
		`echo up; until test -s $0; do sleep 0.05; done; echo reading; cat $TREECACHE_PREFIX$(cat $0)/a`, gate)
	job.awaitOutput(t, "up\n", 2)
	server.SetMode(standin.Stall)
	require.NoError(t, os.WriteFile(gate, []byte(top), 0o600)) // the command does not name it, or it would have been fetched
	job.awaitOutput(t, "reading\n", 2)
	time.Sleep(time.Second)
	require.NoError(t, freeze("1"))
	time.Sleep(30 * time.Second)
	require.NoError(t, freeze("0"))
	time.Sleep(time.Second)
	server.SetMode(standin.Up)
	assert.Equal(t, 2, strings.Count(strings.ReplaceAll(job.wait(t).ok(t), "reading", ""), "a"))
}
