package e2e

import (
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

// The job's ranks are too many for its storage, but they load nothing. So the second wave is the rest of the job.
func TestARankOfALargeFirstLaunchWaitsForItsWave(t *testing.T) {
	t.Parallel()
	top, state := t.TempDir(), t.TempDir()
	shell(t, top, "echo loaded >module")
	job := startProgram(t, "env", slices.Concat(
		[]string{"TREECACHE_LOG=info", treecachePath, "local", "--nodes", "3", "--ranks", "50", "--dir", state, "--cache-size", "256MiB"},
		alsoInPlace("--software", top, "--storage-ops", "100", "--no-remember"), []string{"--", "sh", "-c", "echo ready; exec cat"})...)
	job.awaitOutput(t, "ready\n", 150)
	for range 2 {
		assert.Equal(t, "loaded\n", treecache(t, "exec", "--dir", state, "--slot", "2", "--", "cat", "{treecache}"+top+"/module").ok(t))
	}
	waves := regexp.MustCompile(`first=\d+ end=\d+`).FindAllString(job.wait(t).stderr, -1)
	assert.Equal(t, []string{"first=0 end=1", "first=1 end=3"}, slices.Compact(waves))
}
