package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAProcessThatDiesAsRanksEndDoesNotMakeTheReportDenyTheirReads(t *testing.T) {
	t.Parallel()
	for _, process := range []string{"front-process", "cache-process"} {
		t.Run(process, func(t *testing.T) {
			t.Parallel()
			top := writeTree(t, map[string]int{"data": 1 << 20})
			r := runLocal(t, 1, "cat $TREECACHE_PREFIX"+top+"/data >/dev/null; kill -KILL $(pgrep -P $PPID -f '^treecache "+process+"')")
			r.ok(t)
			assert.NotContains(t, r.stderr, "did NOT serve")
			assert.NotContains(t, r.stderr, "advice")
		})
	}
}
