package e2e

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/status"
)

func TestEachJobThatUsesTheCacheLeavesOneRecord(t *testing.T) {
	c := inCentre(t, ownCacheSetUp+`mkdir -m 3773 records
mkdir -m 777 backing/far; head -c 3M /dev/zero >backing/far/file; chmod 666 backing/far/file
as-user sbatch -Q -N2 -o runs --wrap 'treecache run -q -- srun look; treecache run -q --cache-size 128M -- srun look'
as-user sbatch -Q -N2 -o fails --wrap 'look; echo more >>backing/far/file; srun -N1 -r1 cat /treecache/shared/storage/far/file'
as-user sbatch -Q -o unused --wrap true
await idle`, "treecache", "node-addr", "CENTRE_SITE=records = /shared/records\ncache-size = 256 MiB")
	records := map[string]status.Record{}
	files, _ := filepath.Glob(c.shared + "/records/*")
	for _, file := range files {
		var r status.Record
		require.NoError(t, json.Unmarshal([]byte(c.file(t, "records/"+filepath.Base(file))), &r))
		assert.Equal(t, "scientist", r.User)
		assert.NotEmpty(t, r.Version)
		require.NotEmpty(t, r.Launches)
		assert.WithinRange(t, r.Launches[0].Began, r.Began, r.Ended)
		records[r.Job] = r
	}
	require.Len(t, files, 2)
	runs := records["1"].Launches
	require.Len(t, runs, 2)
	require.NotNil(t, runs[0].Summary)
	require.NotNil(t, runs[1].Summary)
	assert.Positive(t, runs[1].Storage.Calls)
	assert.Equal(t, runs[0].Storage.Calls+runs[1].Storage.Calls, records["1"].Storage.Calls)
	assert.InEpsilon(t, 2*256<<20, runs[0].Caches.Capacity, 0.2, "the centre's default")
	assert.InEpsilon(t, 2*128<<20, runs[1].Caches.Capacity, 0.2, "the user's flag")
	assert.Empty(t, records["1"].Errors)
	assert.Contains(t, strings.Join(records["2"].Errors, "\n"), "far/file")
}

func TestStatusFindsAJobByItsNumberForItsUserAndRoot(t *testing.T) {
	c := inCentre(t, ownCacheSetUp+`allocate
as-user treecache status --job 1 || true
as-user ssh n2 bin/look >/dev/null
ready() { as-user treecache status --job 1 --prometheus | grep -qx 'treecache_nodes_up{job_id="1",uid="4242"} 4'; }
await ready
as-user treecache status --job 1 --json >users
treecache status --job 1 --json >roots
as-user srun --jobid=1 --overlap -N1 -n1 -w n3 treecache status --json >inside
on n1 setpriv --reuid=4321 --regid=4321 --clear-groups treecache status --job 1 || true
as-user treecache status --job '2; touch ran' || true
release
echo 'deadline = 1s' >>/etc/treecache/site.conf
as-user treecache local --nodes 1 -- touch ran || true
as-user treecache doctor | grep site.conf,
test ! -e ran`, "treecache", "job-container", "CENTRE_SITE=cache-size = 256M")
	for _, name := range []string{"users", "roots", "inside"} {
		var j status.Job
		require.NoError(t, json.Unmarshal([]byte(c.file(t, name)), &j))
		require.Len(t, j.Nodes, 4)
		assert.InEpsilon(t, 256<<20, j.Nodes[1].Cache.Capacity, 0.2, "the centre's default")
	}
	for _, refusal := range []string{`job "1": it has no cache running on n1`, `job "1": it is another user's`, `job "2; touch ran": squeue`} {
		assert.Contains(t, c.stderr, refusal)
	}
	const badDefault = `site.conf, line \d+: --deadline must be`
	assert.Regexp(t, badDefault, c.stderr)
	assert.Regexp(t, badDefault, c.stdout)
}

func TestWithAnInstallationStatusOfAJobGoesByTheCentresRemoteShell(t *testing.T) {
	c := inCentre(t, `ln -s /bin/false bin/ssh
as-user sbatch -Q -N2 --exclusive --wait -o out --wrap 'cat /treecache/shared/storage/env/data; until [ -e go ]; do sleep 0.1; done' & job=$!
await grep -qs cached out
as-user treecache status --job 1 >&2 && echo answered; touch go; wait $job
await idle # sbatch returns before the epilog has ended`, "CENTRE_SITE=remote-shell = /usr/bin/ssh -T")
	assert.Equal(t, "answered\n", c.stdout)
}

func TestWithAnInstallationStatusOfAJobPassesOverAHostThatDoesNotAnswer(t *testing.T) {
	c := inCentre(t, `printf '%s\n' '#!/bin/sh' '[ "$2" != n1 ] || exec sleep 1000' 'exec /usr/bin/ssh "$@"' >'bin/deaf ssh'; chmod 755 'bin/deaf ssh'
as-user sbatch -Q -N2 --exclusive --wait -o out --wrap 'srun cat /treecache/shared/storage/env/data; until [ -e go ]; do sleep 0.1; done' & job=$!
await grep -qs cached out
as-user treecache status --job 1 >&2 && echo answered; touch go; wait $job
await idle`, "CENTRE_SITE=remote-shell = 'deaf ssh' '-oBatchMode yes'")
	assert.Equal(t, "answered\n", c.stdout)
}
