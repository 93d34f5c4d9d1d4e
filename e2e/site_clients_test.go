package e2e

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/standin"
)

// These tests run real clients at a centre's installation, with no treecache command.

// clientsSetUp puts on storage an environment whose scripts name the prefix, as they
// do if conda has installed it there, and shards that hold the numbers up to 100,000.
func clientsSetUp(t *testing.T, program string) string {
	return fmt.Sprintf("env=%q\ncat >%s <<'END'\n%sEND", condaEnv(t), program, readText(t, "testdata/clients", program)) + `
mkdir /tmp/changed /tmp/work backing/conda backing/shards
mount -t overlay -o "lowerdir=$env,upperdir=/tmp/changed,workdir=/tmp/work" none backing/conda
grep -rlIF "$env" backing/conda/bin | xargs sed -i "s|$env|/treecache/shared/storage/conda|"
seq 100000 | split --number=r/16 - backing/shards/
PATH=$PATH:/treecache/shared/storage/conda/bin
count() { standin counts --server 10.1.0.254:7000 --paths >"$1"; }
`
}

// assertOnlyOneHostAsked takes a file that the script's count has written.
func (c centre) assertOnlyOneHostAsked(t *testing.T, file string) {
	t.Helper()
	var counts standin.Counts
	require.NoError(t, json.Unmarshal([]byte(c.file(t, file)), &counts))
	assert.Positive(t, counts.Ops.Reads)
	for host, ops := range counts.Clients {
		assert.Contains(t, []int64{0, counts.Ops.Total}, ops.Total, "%s, of %+v", host, counts.Clients)
	}
	assert.Equal(t, 1, counts.MostFetches, counts.MostFetched)
}

func TestTorchrunNeedsOnlyThePrefixAndResumesInALaterJob(t *testing.T) {
	ownCores(t, 4)
	c := inCentre(t, clientsSetUp(t, "train.py")+`
cat >job <<'JOB'
#!/bin/bash -e
srun bash -c 'torchrun --nnodes 3 --node-rank $SLURM_NODEID --master-addr n1 train.py $DATA'
srun -N1 -n1 chgrp project checkpoint
JOB
batch --nodelist='n[1-3]' --export=ALL,DATA=/treecache/shared/storage/shards job
count first
batch --nodelist='n[1-3]' job
stat --format=%G checkpoint`, "treecache")
	const epoch = "3 /treecache/shared/storage/conda /treecache/shared/storage/shards "
	assert.Equal(t, epoch+"5000050000\n"+epoch+"10000100000\nproject\n", c.stdout)
	c.assertOnlyOneHostAsked(t, "first")
}

func TestJobsThatALibrarySubmitsFromAJobHaveThePrefix(t *testing.T) {
	t.Parallel()
	for _, library := range []string{"submitit", "dask"} {
		t.Run(library, func(t *testing.T) {
			c := inCentre(t, clientsSetUp(t, "submit.py")+`
batch --wrap '/treecache/shared/storage/conda/bin/python submit.py `+library+` /treecache/shared/storage/shards | tail -1'`, "treecache")
			assert.Equal(t, "/treecache/shared/storage/conda 5000050000\n", c.stdout)
		})
	}
}
