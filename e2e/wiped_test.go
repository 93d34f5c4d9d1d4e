package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// Only a note in the user's home can tell the second start from a first.
func TestAWipedNodeThatCannotReachItsJobFileFetchesNothingAgain(t *testing.T) {
	c := inCentre(t, `echo localhost >hosts
as-user treecache plan --hosts hosts --no-remember --out /tmp/mine; rm -r /tmp/mine.started
for life in first second; do
	mount -t tmpfs none /var/tmp
	{ cat /tmp/mine | as-user sh -c 'echo $$ >pid; exec treecache node --job - --host localhost --dir /tmp/state' || true; echo ended; } >$life &
	await test -s $life
	as-user treecache exec --dir /tmp/state -- cat {treecache}/shared/storage/env/data || echo refused
	kill $(cat pid) || true; wait $!
	umount /var/tmp; rm -rf /tmp/state /dev/shm/treecache-*-nodes
done`)
	assert.Equal(t, "cached\nrefused\n", c.stdout)
	assert.Contains(t, c.stderr, "plan a new job")
}
