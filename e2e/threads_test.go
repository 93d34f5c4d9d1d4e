package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestANodesProcessesAreNotHeldToTheRanksSoftLimitOnThreads(t *testing.T) {
	needRoot(t) // whose threads are not counted against it
	t.Parallel()
	const script = `ulimit -Su; for pid in $(pgrep -P $PPID -f '(cache|front)-process /'); do prlimit --pid $pid --nproc --noheadings -o SOFT; done`
	out := startProgram(t, "prlimit", "--nproc=300:400", treecachePath, "local", "--nodes", "1", "--", "bash", "-c", script).wait(t).ok(t)
	assert.Regexp(t, `^300\s+400\s+400\s+$`, out)
}
