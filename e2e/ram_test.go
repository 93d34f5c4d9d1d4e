package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// underLimit runs its arguments in a new control group with 512 MiB of RAM and no swap. It exits 77 if it cannot make one.
const underLimit = `
if [ -d /sys/fs/cgroup/memory ]; then
	group=/sys/fs/cgroup/memory$(grep :memory: /proc/self/cgroup | cut -d: -f3) limit=memory.limit_in_bytes swap=memory.swappiness
else
	group=/sys/fs/cgroup$(grep ^0:: /proc/self/cgroup | cut -d: -f3) limit=memory.max swap=memory.swap.max
fi
group=$group/treecache-e2e-$$
mkdir "$group" || exit 77
trap 'for _ in {1..100}; do rmdir "$group" 2>/dev/null && break; sleep 0.1; done' EXIT
echo 512M >"$group/$limit" || exit 77
echo 0 >"$group/$swap"
(echo 0 >"$group/cgroup.procs" && exec "$@")`

func TestTheReportSaysWhatTheCacheHeldIfARankIsKilledForMemory(t *testing.T) {
	needRoot(t)
	t.Parallel()
	run := func(bytes string) result {
		job := userArgv(t, treecachePath, "local", "--nodes", "1", "--dir", openDir(t), "--", "python3", "-c", "b'x' * "+bytes)
		r := startProgram(t, "bash", append([]string{"-c", underLimit, "bash"}, job...)...).wait(t)
		if r.code == 77 {
			t.Skip("no control group can limit RAM here")
		}
		return r
	}
	greedy := run("2**30")
	assert.NotZero(t, greedy.code)
	assert.Regexp(t, `the kernel killed a process .* The cache held up to \d+ MiB`, greedy.stderr)

	modest := run("2**20")
	assert.Zero(t, modest.code)
	assert.NotContains(t, modest.stderr, "the kernel killed")
}
