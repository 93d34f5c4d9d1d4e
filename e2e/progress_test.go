package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// waitWhileItReads is wait for a program that may take long. It gives up only once p has read nothing for all of patience.
// That does not suit a job, whose processes read each other's heartbeats even while it hangs.
func (p *process) waitWhileItReads(t testing.TB) result {
	t.Helper()
	bytesRead := func() string {
		counts, _ := os.ReadFile(fmt.Sprintf("/proc/%d/io", p.cmd.Process.Pid)) // it may just have ended
		first, _, _ := strings.Cut(string(counts), "\n")
		return first
	}
	require.True(t, endsBeforeItStalls(p.ended, bytesRead), "%v has stopped reading\n%s", p.cmd, &p.stderr)
	return p.wait(t)
}

// endsBeforeItStalls waits for ended, for as long as progress keeps changing.
func endsBeforeItStalls(ended <-chan struct{}, progress func() string) bool {
	for last := progress(); ; {
		select {
		case <-ended:
			return true
		case <-time.After(patience):
		}
		now := progress()
		if now == last {
			return false
		}
		last = now
	}
}

func TestTheGuardAgainstHangsOutlastsSlowProgress(t *testing.T) {
	ownCores(t, 4)
	synctest.Test(t, func(t *testing.T) {
		ended := make(chan struct{})
		time.AfterFunc(time.Hour, func() { close(ended) })
		assert.True(t, endsBeforeItStalls(ended, func() string { return time.Now().String() }))

		began := time.Now()
		assert.False(t, endsBeforeItStalls(nil, func() string { return "stuck" }))
		assert.Equal(t, patience, time.Since(began))
	})
}
