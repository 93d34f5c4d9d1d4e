package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

// gather is an mpi4py program in which rank 0 prints what every rank has read.
// Its large messages take the single-copy path between ranks of one node.
const gather = `cat >gather.py <<'END'
import socket
from mpi4py import MPI
world = MPI.COMM_WORLD
assert world.allreduce(len(world.bcast(bytes(1 << 20)))) == world.size << 20
lines = world.gather(socket.gethostname() + " " + open("/shared/storage/env/data").read())
if world.rank == 0:
    print("".join(lines), end="")
END
`

func TestOpenMPIRunsInPlaceUnderSlurm(t *testing.T) {
	ownCores(t, 4)
	c := inCentre(t, gather+`batch --nodes=4 --ntasks-per-node=2 <<'END'
#!/bin/sh
treecache run --in-place /shared/storage/env -- mpiexec --bind-to none python3 gather.py
END`)
	assert.Equal(t, slices.Sorted(slices.Values(slices.Repeat(everyNode, 2))), c.lines())
	assert.Equal(t, 1, c.counts(t).Files["env/data"])
}

func TestOpenMPIRunsInPlaceFromADriverThatWorksBesideTheTree(t *testing.T) {
	ownCores(t, 4)
	c := inCentre(t, gather+`printf '#!/bin/sh\ncd /shared/storage\nmpirun --bind-to none python3 /shared/gather.py\n' >launch.sh; chmod +x launch.sh
batch --nodes=4 --ntasks-per-node=2 <<'END'
#!/bin/sh
treecache run --in-place /shared/storage/env -- `+driver+` ./launch.sh
END`)
	assert.Equal(t, repeated(everyNode, 2), c.lines())
	assert.Equal(t, 1, c.counts(t).Files["env/data"])
}
