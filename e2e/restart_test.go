package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// restarts stops a node with the signal $2 and starts it again, a few times, under
// a rank that keeps reading the file $3, which each life fetches anew. It prints what the rank saw.
const restarts = `cd "$1"; export LC_ALL=C
echo "$4" >hosts; "$0" plan --hosts hosts --out job --max-fetches 9 || exit
start() { : >ready; "$0" node --job job --host 127.0.0.1 --dir state >ready & node=$!; until [ -s ready ]; do sleep 0.01; done; }
start
"$0" exec --dir state -- sh -c 'until [ -e stop ]; do cat "$TREECACHE_PREFIX$0"; echo; done' "$3" >seen 2>&1 & rank=$!
until [ -s seen ]; do sleep 0.01; done
for _ in 1 2 3 4 5; do kill -$2 $node; wait $node; start; done
until tail -n 2 seen | grep -qx a; do sleep 0.01; done
touch stop; wait $rank; kill $node; wait $node; sort -u seen`

func TestARestartedNodesRanksNeverFindAFileMissing(t *testing.T) {
	for _, signal := range []string{"KILL", "TERM"} {
		t.Run(signal, func(t *testing.T) {
			t.Parallel()
			dir, files := t.TempDir(), filesNamed(t, "a")
			_, _, addresses := planOnLoopback(t, 1)
			seen := startProgram(t, "sh", "-c", restarts, treecachePath, dir, signal, files+"/a", addresses[0]).wait(t).ok(t)
			assert.Contains(t, strings.Fields(seen), "a")
			assert.NotContains(t, seen, "No such file")
			assertNothingIsLeft(t, dir+"/state")
		})
	}
}

const readInEachLife = `cd "$1"; export LC_ALL=C
echo "$4" >hosts; "$0" plan --hosts hosts --out job --deadline 6s || exit
start() { : >ready; "$0" node --job job --host 127.0.0.1 --dir state >ready & node=$!; until [ -s ready ]; do sleep 0.01; done; }
start
"$0" exec --dir state -- sh -c ': >running; until [ -e stop ]; do sleep 0.01; done' & rank=$!
until [ -e running ]; do sleep 0.01; done
for _ in 1 2 3 4 5; do
	"$0" exec --dir state -- sh -c 'cat "$TREECACHE_PREFIX$0"' "$3" 2>&1 | sed 's/.*: //' | grep .
	kill -$2 $node; wait $node; start
done
touch stop; wait $rank; kill $node; wait $node; true`

// Each restart of the job's only node loses its cache, but not the count of fetches.
func TestRestartsThatUseUpAFilesFetchesGiveAnErrorAndNoMiss(t *testing.T) {
	for _, signal := range []string{"KILL", "TERM"} {
		t.Run(signal, func(t *testing.T) {
			t.Parallel()
			dir, files := t.TempDir(), filesNamed(t, "a")
			_, _, addresses := planOnLoopback(t, 1)
			seen := startProgram(t, "sh", "-c", readInEachLife, treecachePath, dir, signal, files+"/a", addresses[0]).wait(t).ok(t)
			assert.Equal(t, strings.Repeat("a\n", 3)+strings.Repeat("Input/output error\n", 2), seen)
		})
	}
}
