package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAHostThatCannotCleanUpFailsNoJob(t *testing.T) {
	c := inCentre(t, pausing+killingAgents+`batch -N3 --wrap 'treecache run -q -- srun -N1 -w n2 pause; echo $?' &
paused; await on n3 sh -c 'test -e /tmp/treecache-job-*/ready'
stuck=$(on n3 sh -c 'echo /tmp/treecache-job-*')/stuck
on n3 mount --mkdir -t tmpfs stuck $stuck
resume; wait $!; on n3 umount $stuck; on n3 rm -r ${stuck%/*}; sweep n3`)
	assert.Equal(t, "0\n", c.stdout)
	assert.Contains(t, c.stderr, "n3 did not end cleanly")
}

func TestAFailedStorageClientFailsTheJobOnlyIfItsHostGetsARank(t *testing.T) {
	t.Parallel()
	for node, want := range map[string]string{"n2": "0\n", "n3": "1\n"} {
		t.Run(node, func(t *testing.T) {
			c := inCentre(t, pausing+`install -d -o scientist disk/data work
on n1 bindfs disk work; on n2 bindfs disk work; on n3 bindfs -f disk work & client=$!
await on n3 mountpoint -q work
batch -N3 --wrap 'treecache run -q --in-place /shared/work/data -- {treecache-exec} sh -c "pause; srun -N1 -w `+node+` sleep 0.5"; echo $?' &
paused; kill -KILL $client; sleep 2; resume; wait $!`)
			assert.Equal(t, want, c.stdout)
			if want != "0\n" {
				assert.Regexp(t, `n3: the job has failed.*storage failed at "/shared/work"`, c.stderr)
			}
		})
	}
}
