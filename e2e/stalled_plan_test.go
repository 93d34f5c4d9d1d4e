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
`+stalledStorage+`as-user HOME=/shared/stalled timeout -s KILL 100 treecache run -q --no-remember --software storage/plugins --in-place storage/conda -- echo ran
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

func TestAVariableOnStalledStorageDoesNotHoldUpASnapshot(t *testing.T) {
	c := inCentre(t, `as-user sh -ec 'mkdir gone; echo saved >gone/data; sleep 1; treecache snapshot save gone --out gone.snap >&2; rm -r gone'
`+stalledStorage+`as-user ARCHIVE=/shared/stalled/x timeout -s KILL 100 treecache run -q --snapshot gone.snap -- cat /shared/gone/data`)
	assert.Equal(t, "saved\n", c.stdout)
}

func TestAPipedNodeOutlastsAStalledHome(t *testing.T) {
	c := inCentre(t, `echo localhost >hosts; as-user treecache plan --hosts hosts --no-remember --out /tmp/job
`+stalledStorage+`sed -i 's#4242::/shared#4242::/shared/stalled/me#' /etc/passwd
cat /tmp/job | as-user sh -c 'echo $$ >/tmp/pid; exec treecache node --job - --host localhost --dir /tmp/state' >said 2>&1 & node=$!
sleep 8; kill -CONT $stalled
await grep -qE '^ready|home directory' said; grep -o ^ready said
kill $(cat /tmp/pid); wait $node || true; rm -r /dev/shm/treecache-*-nodes`)
	assert.Equal(t, "ready\n", c.stdout)
}
