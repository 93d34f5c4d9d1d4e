package e2e

import (
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// guestSetUp defines what the tests' scripts share.
const guestSetUp = `set -eu
await() { until "$@"; do sleep 0.5; done; }
`

// inGuest runs script as root on the NFS server of testbed/nfs/guest, which has
// two client nodes and treecache on its PATH, and returns what it prints. A
// boot costs most of a minute of one core, so one script should try many cases.
func inGuest(t *testing.T, script string) result {
	t.Helper()
	needRoot(t)
	if _, err := exec.LookPath("qemu-system-x86_64"); err != nil {
		t.Skip("needs the packages that testbed/nfs/guest names")
	}
	t.Parallel()
	shared := t.TempDir()
	startProgram(t, "install", "-Dt", shared+"/bin", treecachePath, "testdata/output.py").wait(t).ok(t)
	p := startProgram(t, "../testbed/nfs/guest", "2", shared, "bash", "-c", guestSetUp+script)
	select {
	case <-p.ended:
	case <-time.After(5 * patience): // emulation is slow
	}
	r := p.wait(t)
	require.Zero(t, r.code, "%s%s", r.stdout, r.stderr)
	t.Log(r.stderr)
	return r
}
