package main

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// programs holds tcfault and treecache, built from this checkout.
var programs string

func TestMain(m *testing.M) {
	var err error
	if programs, err = os.MkdirTemp("", "tcfault"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(programs)
	_ = os.Chmod(programs, 0o755) // a wrapper runs the product from there, as an ordinary user
	build := exec.Command("go", "build", "-o", programs, ".", "../../../cmd/treecache")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v\n%s", err, out))
	}
	// A job's time runs while it starts. With too few cores for each, it can end before its faults are dealt.
	flag.Parse()
	_ = flag.Set("test.parallel", strconv.Itoa(max(1, runtime.NumCPU()*3/8)))
	m.Run()
}

func tcfault(args ...string) (string, error) {
	out, err := exec.Command(filepath.Join(programs, "tcfault"), args...).CombinedOutput()
	return string(out), err
}

func needRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("network namespaces need root")
	}
}

func shortRun(t *testing.T, flags ...string) string {
	needRoot(t)
	t.Parallel()
	out, err := tcfault(append([]string{"run", "--nodes", "8", "--seconds", "32", "--rest", "50ms"}, flags...)...)
	require.NoError(t, err, out)
	return out
}

func TestPromisesHoldInAShortSeededRun(t *testing.T) {
	assert.Regexp(t, `faults: \[.*kill-cache:.*partition:`, shortRun(t, "--seed", "2"))
}

func TestPromisesHoldInPlace(t *testing.T) {
	out := shortRun(t, "--seed", "3", "--only", "crash,pause,kill-cache,storage-away,swap")
	assert.Regexp(t, `faults: \[.*crash:.*kill-cache:.*storage-away:`, out)
}

func TestJobsOfOneOrTwoNodesOutliveTheirProcesses(t *testing.T) {
	needRoot(t)
	t.Parallel()
	var both sync.WaitGroup
	for _, nodes := range []string{"1", "2"} {
		both.Go(func() {
			out, err := tcfault("run", "--nodes", nodes, "--seconds", "14", "--cache-size", "64MiB", "--rest", "50ms", "--only", "kill-cache")
			assert.NoError(t, err, out)
			assert.Contains(t, out, "kill-cache:")
		})
	}
	both.Wait()
}

// Most of these have a fault that lasts longer than a read may wait. `tcfault scenarios` runs all.
func TestScenarios(t *testing.T) {
	needRoot(t)
	out, err := tcfault("scenarios", "--parallel", "6",
		"bad-root-disk", "mount-hang", "mount-fail", "slow-root", "stall-members", "lose-minority")
	require.NoError(t, err, out)
	assert.Regexp(t, `faults: \[.*bad-disk:.*crash:.*mount-fail:.*mount-hang:.*slow-link:.*stall-disk:`, out)
}

// Its one reader makes 6,000 calls in turn, and on two cores would queue behind all the nodes of other jobs for each.
func TestTouchingALibraryLargerThanTheCacheGivesNoError(t *testing.T) {
	needRoot(t)
	t.Parallel()
	out, err := tcfault("scenarios", "touched-library")
	require.NoError(t, err, out)
}

func TestARootGivesWayOnlyIfItsLinkIsWorseThanOthers(t *testing.T) {
	needRoot(t)
	out, err := tcfault("scenarios", "crawling-root", "lossy-root", "equal-links")
	require.NoError(t, err, out)
	assert.Contains(t, out, "faults: [lose-large:1 slow-link:1]")
}

func TestNoNodeSuffersForTheRootsOwnReadsOrForOneDeadLink(t *testing.T) {
	needRoot(t)
	t.Parallel()
	out, err := tcfault("scenarios", "--parallel", "3", "reads-hang", "reads-fail", "dead-link")
	require.NoError(t, err, out)
	assert.Contains(t, out, "faults: [dead-link:1 reads-fail:1 reads-hang:1]")
}

func TestARootGivesWayForLackOfCPUButNotForSlowStorage(t *testing.T) {
	needRoot(t)
	t.Parallel()
	out, err := tcfault("scenarios", "--parallel", "2", "starved-root", "lagging-storage")
	require.NoError(t, err, out)
	assert.Regexp(t, `faults: \[starve-cache:\d storage-lag:`, out)
}

// Their readers need 20 of the 25 s that they may wait, so each runs alone.
func TestScatteredReadersGetNoError(t *testing.T) {
	needRoot(t)
	out, err := tcfault("scenarios", "--parallel", "1", "scattered-readers", "scattered-overfull")
	require.NoError(t, err, out)
}

func TestNoCallPassesTheDeadlineWhileRootsAreStruckAndTinyCachesRefetch(t *testing.T) {
	needRoot(t)
	t.Parallel()
	out, err := tcfault("scenarios", "tiny-caches")
	require.NoError(t, err, out)
	assert.Regexp(t, `faults: \[crash:`, out)
	assert.Regexp(t, `most fetches [23]`, out)
}

func TestANodeThatOpensASnapshotTakesTheLastFetch(t *testing.T) {
	needRoot(t)
	t.Parallel()
	out, err := tcfault("scenarios", "saved-thrice")
	require.NoError(t, err, out)
	assert.Contains(t, out, "most fetches 3")
}

func TestAJobOutlivesRestartsOfMostMembers(t *testing.T) {
	needRoot(t)
	t.Parallel()
	out, err := tcfault("run", "--nodes", "5", "--seconds", "18", "--rest", "50ms", "--only", "most-members")
	require.NoError(t, err, out)
	assert.Contains(t, out, "faults: [crash:")
}

func TestOnlyAMajorityThatHasItsMemoryCarriesOn(t *testing.T) {
	needRoot(t)
	t.Parallel()
	out, err := tcfault("scenarios", "--parallel", "3", "reboot-members", "majority", "forget-most")
	require.NoError(t, err, out)
	assert.Regexp(t, `faults: \[crash:[5-9] wipe:1`, out)
}

func TestANodeThatHasForgottenGivesAMinorityNoVote(t *testing.T) {
	needRoot(t)
	t.Parallel()
	out, err := tcfault("scenarios", "moving-cut")
	require.NoError(t, err, out)
	assert.Contains(t, out, "faults: [partition:2]")
}

func TestRememberedSoftwareIsNeverStale(t *testing.T) {
	needRoot(t)
	t.Parallel()
	out, err := tcfault("launches", "--seed", "12", "--launches", "5", "--only", "harm-memory,pause")
	require.NoError(t, err, out)
	assert.Regexp(t, `6 launches, [1-5] spared most reads`, out)
}

func TestNewRootsDoNotKeepLookingForARemovedDirectory(t *testing.T) {
	needRoot(t)
	t.Parallel()
	out, err := tcfault("launches", "--seed", "4", "--launches", "3", "--edits", "remove-dir,rename-dir", "--only", "kill-root-cache")
	require.NoError(t, err, out)
	assert.Regexp(t, `faults: \[.*delete:.*kill-cache:`, out)
}

// The product is wrapped so that its ranks are sent straight to storage.
func TestHarnessFailsAProductThatBypassesItsCache(t *testing.T) {
	needRoot(t)
	t.Parallel()
	bypass := filepath.Join(t.TempDir(), "bypass")
	script := fmt.Sprintf("#!/bin/bash\nset -o pipefail\n%q \"$@\" | sed -uE 's|^(ready [0-9]+) .*|\\1 /|'\n", filepath.Join(programs, "treecache"))
	require.NoError(t, os.WriteFile(bypass, []byte(script), 0o755))
	out, err := tcfault("run", "--treecache", bypass, "--out", t.TempDir(), "--nodes", "5", "--seconds", "3", "--only", "none", "--seed", "1")
	require.Error(t, err)
	assert.Regexp(t, `2 at most 3 fetches +\d+ +[1-9]`, out)
	assert.Regexp(t, `1 right bytes +[1-9]\d* +0`, out)
}

func TestBadFlagsAreNamed(t *testing.T) {
	for want, args := range map[string][]string{
		`unknown fault "meteor"`:  {"run", "--only", "meteor"},
		`unknown edit "burn"`:     {"launches", "--edits", "burn"},
		"--nodes must be":         {"run", "--nodes", "0"},
		"--treecache":             {"targets", "--treecache", "/missing"},
		"inside the harness":      {"sandboxed-job", "{}"},
		`unknown change "shrink"`: {"change", "--dir", t.TempDir(), "--group", "0", "shrink"},
	} {
		out, err := tcfault(args...)
		require.Error(t, err)
		assert.Contains(t, out, want)
	}
}
