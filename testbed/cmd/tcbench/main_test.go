package main

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/bench"
	"kestrel.example/treecache/testbed/crashes"
)

func kernelMountsImages() bool {
	types, _ := os.ReadFile("/proc/filesystems")
	_, err := os.Stat("/dev/loop0")
	return err == nil && bytes.Contains(types, []byte("squashfs"))
}

func TestEveryMethodGivesRightAnswers(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.Chmod(filepath.Dir(dir), 0o755), "the benchmark runs as an ordinary user")
	crashed, err := crashes.Build(dir, ".", "../../../cmd/treecache")
	require.NoError(t, err)
	defer func() { assert.NoError(t, crashed.Close()) }()
	results := filepath.Join(dir, "results")
	out, err := exec.Command(filepath.Join(dir, "tcbench"), append(strings.Fields(`local --files 64 --bytes 4MiB --nodes 3 --ranks 2
		--method live,remembered,order,snapshot,snapshot-order,snapshot-remembered,floor,direct,stage,squashfs,squashfs-ring,ring,warm --cache-size 128MiB --limit 1m --json`), results)...).CombinedOutput()
	require.NoError(t, err, "%s", out)

	text, err := os.ReadFile(results)
	require.NoError(t, err)
	reports := map[bench.Method]bench.Report{}
	for line := range bytes.Lines(text) {
		var r bench.Report
		require.NoError(t, json.Unmarshal(line, &r))
		assert.EqualValues(t, 3*2*4<<20, r.Healthy.Bytes, r.Method)
		assert.Positive(t, r.Limit.Time, r.Method)
		reports[r.Method] = r
	}
	require.Len(t, reports, 13)
	assert.Equal(t, 1, reports[bench.Live].Storage.MostFetches)
	assert.Equal(t, 1, reports[bench.Staged].Storage.MostFetches)
	assert.Equal(t, 1, reports[bench.Ring].Storage.MostFetches)
	assert.Equal(t, 1, reports[bench.SquashedRing].Storage.MostFetches)
	assert.GreaterOrEqual(t, reports[bench.Squashed].Storage.MostFetches, 3)
	assert.GreaterOrEqual(t, reports[bench.Direct].Storage.MostFetches, 3)
	assert.Less(t, reports[bench.Remembered].Storage.Total, reports[bench.Live].Storage.Total)
	assert.Zero(t, reports[bench.Warm].Storage.Total)
	assert.Less(t, reports[bench.Saved].Storage.Total, reports[bench.Live].Storage.Total)
	for _, n := range reports[bench.Live].ByNode {
		assert.Positive(t, n.Anonymous, "node %d", n.Node)
	}

	if os.Geteuid() == 0 && kernelMountsImages() {
		out, err = exec.Command("unshare", append([]string{"--mount", filepath.Join(dir, "tcbench")},
			strings.Fields("local --as-root --foreign --files 64 --bytes 4MiB --nodes 2 --method squashfs-kernel --limit 1m")...)...).CombinedOutput()
		assert.NoError(t, err, "%s", out)
	}

	picture, err := exec.Command(filepath.Join(dir, "tcbench"), "draw", results, "--row", "2").Output()
	require.NoError(t, err)
	assert.NoError(t, xml.Unmarshal(picture, new(struct{})))
	assert.Contains(t, string(picture), "stack, live: 3 nodes of 2 ranks")
	assert.Positive(t, reports[bench.Live].Timeline.Machines["127.0.0.1"].Until(time.Hour).Watched)
}
