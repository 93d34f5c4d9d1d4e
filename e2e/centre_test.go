package e2e

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/standin"
)

// centreSetUp mounts the storage stand-in on /shared/storage of every machine,
// and defines what the tests' scripts share.
const centreSetUp = `set -eu
await() { until "$@"; do sleep 0.05; done; }
idle() { [ -z "$(squeue --noheader)" ]; }
# batch submits its input as the user, and waits for the job to end.
batch() { as-user sbatch --quiet --output=out --error=errors "$@"; await idle; cat out; cat errors >&2; }
# leftovers lists whatever a launch has left on any machine.
leftovers() {
	for run in env "on n1" "on n2" "on n3" "on n4"; do
		$run sh -c 'ls -d /tmp/treecache-* /tmp/treecache[0-9]*/*/ /tmp/job-*/treecache-* /tmp/job-*/treecache[0-9]*/*/ /run/treecache/users/*/*/ /dev/shm/treecache-* 2>/dev/null; grep fuse.treecache /proc/mounts' || true
	done
	# One that has exited may not have been reaped yet. It counts if that lasts, or if it had not exited by now.
	local running=$(pgrep --list-full --exact treecache | grep -v '<defunct>$\| site view$')
	[ -z "$running" ] || { echo "$running"; return; }
	timeout 10 sh -c 'while pgrep --runstates Z --exact treecache >/dev/null; do sleep 0.05; done' || true
	pgrep --list-full --exact treecache | grep -v ' site view$' || true # that one is the machine's
}
clean() { [ -z "$(leftovers)" ]; }
# ruin kills a front so that no other can take over, and waits until its node has given up.
ruin() {
	local outcome=/proc/$(($(ps -o ppid= -p $1)))/root$(ps -o args= -p $1 | cut -d' ' -f3)/started
	spoil $1
	kill -KILL $1
	while readlink $outcome | grep -q '[0-9]'; do sleep 0.05; done
}

standin serve --listen 10.1.0.254:7000 --dir backing >served &
await test -s served
mkdir storage
chown scientist storage
# slurmstepd enters a rank's working directory as root, whom a user's mount keeps out.
[[ $CENTRE == *work-on-storage* ]] && mounter=env || mounter=as-user
for run in "on n1" "on n2" "on n3" "on n4" env; do
	rm -f mounted
	$run $mounter standin mount --server 10.1.0.254:7000 /shared/storage >mounted &
	await test -s mounted
done
`

// A centre is a finished run of testbed/slurm/cluster with four nodes.
type centre struct {
	result
	shared string
}

// inCentre runs script as root on the login node of a real Slurm cluster, where
// /shared/storage/env/data holds "cached". The script must leave nothing behind.
// The quirks are the words of that program's CENTRE, or its other variables as NAME=value. With NODES=COUNT, nodes after n4 share the login node's mount of storage.
// LASTS=DURATION adds to the time that the script may take.
func inCentre(t *testing.T, script string, quirks ...string) centre {
	t.Helper()
	needRoot(t)
	if _, err := exec.LookPath("/usr/sbin/slurmctld"); err != nil {
		t.Skip("needs the packages that testbed/slurm/cluster names")
	}
	t.Parallel()
	c := runCentre(t, script, quirks)
	// Slurm's controller has died in about one centre of thousands. Before any job has begun, that says nothing of treecache.
	if c.code != 0 && strings.Contains(c.stderr, "slurmctld has died before starting a job") {
		t.Logf("building the centre once more, after:\n%s", c.stderr)
		c = runCentre(t, script, quirks)
	}
	require.Zero(t, c.code, "%s%s", c.stdout, c.stderr)
	assert.Empty(t, c.file(t, "leftovers"))
	assert.NotContains(t, c.stderr, notSpoiled)
	t.Log(c.stderr)
	return c
}

func runCentre(t *testing.T, script string, quirks []string) centre {
	t.Helper()
	c := centre{shared: t.TempDir()}
	for name, content := range map[string]string{
		"backing/env/data":   "cached\n",
		"backing/env/show":   "#!/bin/sh\necho $(hostname) $(cat /shared/storage/env/data)\n",
		"bin/show-by-prefix": "#!/bin/sh\necho $(hostname) $(cat ${TREECACHE_NODE:+$TREECACHE_PREFIX/shared/storage/env/data} </dev/null)\n", // for a wrapped rank
		"bin/aprun":          "#!/bin/sh\nexec \"$@\"\n",                                                                                     // a launcher, whose own work on the launching machine a test gives as its arguments
	} {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(c.shared, name)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(c.shared, name), []byte(content), 0o755))
	}
	startProgram(t, "install", "-Dt", c.shared+"/bin", treecachePath, standinPath).wait(t).ok(t)

	script = spoiling + centreSetUp + script + "\nstandin counts --server 10.1.0.254:7000 --paths >counts; leftovers >leftovers"
	settings, nodes, lasts := []string{"CENTRE="}, "4", time.Duration(0)
	if strings.HasPrefix(t.Name(), withInstallation) {
		settings[0] += "treecache"
	}
	for _, quirk := range quirks {
		if count, isCount := strings.CutPrefix(quirk, "NODES="); isCount {
			nodes = count
		} else if text, isTime := strings.CutPrefix(quirk, "LASTS="); isTime {
			var err error
			lasts, err = time.ParseDuration(text)
			require.NoError(t, err)
		} else if strings.Contains(quirk, "=") {
			settings = append(settings, quirk)
		} else {
			settings[0] += " " + quirk
		}
	}
	p := startProgram(t, "env", append(settings, "../testbed/slurm/cluster", nodes, c.shared, "bash", "-c", script)...)
	_ = p.stdin.Close()
	select {
	case <-p.ended:
	case <-time.After(lasts):
	}
	c.result = p.wait(t)
	return c
}

// onBothSlurms runs test on the tests' usual Slurm, and on the machine's own, which is older. Release is a quirk for inCentre.
func onBothSlurms(t *testing.T, test func(t *testing.T, release string)) {
	t.Parallel()
	for name, dir := range map[string]string{"current": os.Getenv("CENTRE_SLURM"), "old": ""} {
		t.Run(name, func(t *testing.T) { test(t, "CENTRE_SLURM="+dir) })
	}
}

func (c centre) file(t *testing.T, name string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(c.shared, name))
	require.NoError(t, err)
	return string(text)
}

func (c centre) counts(t *testing.T) (counts standin.Counts) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(c.file(t, "counts")), &counts))
	return counts
}

// lines returns the script's output, sorted, since ranks print in any order.
func (c centre) lines() []string {
	return slices.Sorted(slices.Values(strings.Split(strings.TrimSpace(c.stdout), "\n")))
}
