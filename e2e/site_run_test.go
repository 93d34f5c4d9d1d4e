package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// These tests have `run` and `start` take the prefix of a centre's installation.

// mountWork mounts /shared/work, since the stand-in takes no writes.
const mountWork = `
install -d -o scientist disk work
bindfs disk work
`

func TestEachRunAtACentreHasItsOwnSnapshotUnderThePrefix(t *testing.T) {
	c := inCentre(t, mountWork+`
batch -N4 <<'JOB'
#!/bin/bash -e
for word in first second; do
	echo $word >work/result
	treecache run --quiet -- srun sh -c 'echo $SLURM_STEP_ID $TREECACHE_PREFIX $(cat /treecache/shared/work/result /treecache/shared/storage/env/data)'
done
JOB`, "treecache")
	first, second := "0 /treecache first cached", "1 /treecache second cached"
	assert.Equal(t, []string{first, first, first, first, second, second, second, second}, c.lines())
	assert.Empty(t, c.file(t, "errors"))
}

func TestCoversAreSeenByEveryProcessAndEndWithTheirCache(t *testing.T) {
	c := inCentre(t, `
chown scientist backing/env/data
batch -N2 <<'JOB'
#!/bin/bash -e
eval "$(treecache start --quiet --in-place /shared/storage/env)"
cat storage/env/data
echo edited >backing/env/data
srun storage/env/show
treecache run -- srun sh -c 'echo $(cat /proc/self/uid_map) $(command -v srun) $(pgrep -cf "watcher-[p]rocess")'
treecache stop
srun sh -c 'echo covers: $(grep -c /shared/storage/env /proc/mounts)'
JOB`, "treecache")
	rank := "0 0 4294967295 /usr/bin/srun 0"
	assert.Equal(t, []string{rank, rank, "cached", "covers: 0", "covers: 0", "n1 cached", "n2 cached"}, c.lines())
	assert.Empty(t, c.file(t, "errors"))
}
