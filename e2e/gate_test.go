package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/standin"
)

// atRead stops storage before its nth read from now. The result waits until the job has come
// that far, deals a fault, and lets storage go on. So the fault comes there however slow the test is.
func atRead(t *testing.T, server *standin.Server, nth int) (deal func(fault func())) {
	gate := server.HoldRead(".", nth)
	t.Cleanup(gate.Open)
	return func(fault func()) {
		t.Helper()
		defer gate.Open()
		select {
		case <-gate.Reached():
			fault()
		case <-time.After(patience):
			require.FailNow(t, "the read did not come", "it is number %d, and storage has served %+v", nth, server.Counts().Ops)
		}
	}
}
