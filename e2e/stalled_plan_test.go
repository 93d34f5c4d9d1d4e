package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// stalledStorage mounts storage at /shared/stalled that answers nothing, and defines how to count the calls that wait for it.
const stalledStorage = `mkdir stalled behind; bindfs -f behind stalled & stalled=$!
await mountpoint -q stalled; device=$(mountpoint -d stalled); kill -STOP $stalled; trap 'kill -KILL $stalled' EXIT
mkdir connections; mount -t fusectl none connections
waiting() { cat connections/${device#*:}/waiting; }
`

func TestALaunchDoesWithoutAStalledHomeOrSnapshotThatItDoesNotNeed(t *testing.T) {
	c := inCentre(t, `mkdir -p backing/{plugins,conda/conda-meta}; install -D /bin/echo backing/conda/bin/echo
`+stalledStorage+`as-user HOME=/shared/stalled timeout -s KILL 100 treecache run -q --no-remember --software storage/plugins -- echo ran
as-user TREECACHE_SNAPSHOTS=/shared/stalled/a.snap timeout -s KILL 100 treecache run -q -- storage/conda/bin/echo ran`)
	assert.Equal(t, "ran\nran\n", c.stdout)
	assert.Contains(t, c.stderr, `ignoring "/shared/stalled/a.snap"`)
}

func TestASignalEndsALaunchThatIsStillBeingPlanned(t *testing.T) {
	c := inCentre(t, stalledStorage+`before=$(waiting); stuck() { (($(waiting) > before)); }
timeout --foreground -k 100 100 treecache run --path /shared/stalled/data -- echo ran & launch=$!
await stuck; kill $launch; wait $launch || echo $?`)
	assert.Equal(t, "143\n", c.stdout)
}
