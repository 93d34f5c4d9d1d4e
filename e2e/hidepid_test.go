package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// From its user namespace the driver may not trace the launcher, so hidepid hides that from it.
func TestADriverInPlaceFindsItsShimsThoughProcHidesOtherProcesses(t *testing.T) {
	c := inCentre(t, `mount -o remount,hidepid=2 /proc
batch --nodes=2 <<'END'
#!/bin/sh
treecache run -q --in-place /shared/storage/env -- `+driver+` sh -c 'srun sh -c "echo node \$TREECACHE_NODE"'
END`)
	assert.Equal(t, []string{"node 0", "node 1"}, c.lines())
}

func TestPopulatingCallsEndThoughProcDoesNotShowThatTheirProcessesExist(t *testing.T) {
	c := inCentre(t, `mount -o remount,hidepid=2 /proc
cat >populate.py <<'END'
`+hiddenPopulators+`
END
batch --nodes=1 <<'END'
#!/bin/sh
big=$(mktemp) && head -c 64M /dev/zero >$big
treecache local -q --nodes 1 -- env TREECACHE_PLAIN_ERRORS=1 `+systemPython+` populate.py {treecache} $big
rm $big
END`)
	assert.Equal(t, []string{"{'SIGKILL'}"}, c.lines())
}
