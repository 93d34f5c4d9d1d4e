package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestTheLogTellsOfEachNodesStartOnlyWhenAsked(t *testing.T) {
	t.Parallel()
	logAt := func(level string) string {
		r := startProgram(t, "env", "TREECACHE_LOG="+level, treecachePath, "local", "-q", "--nodes", "2", "--cache-size", "64MiB", "--", "true").wait(t)
		r.ok(t)
		return r.stderr
	}
	assert.NotContains(t, logAt(""), "INFO")
	log := logAt("info")
	assert.Contains(t, log, "INFO this node is now the root")
	for _, node := range []string{"node 0: ", "node 1: "} {
		assert.Contains(t, log, node+"INFO the cache process has started")
		assert.Contains(t, log, node+"INFO the prefix is mounted")
	}
}
