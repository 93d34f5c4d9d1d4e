package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/cores"
	"kestrel.example/treecache/testbed/crashes"
)

// programs holds tcfault and treecache, built from this checkout.
var programs string

var pool *cores.Pool

// coresFor returns how many cores a command gets. A job's time runs while it starts, so with too few it can end before its faults are dealt.
func coresFor(args []string) int {
	switch args[len(args)-1] {
	case "tiny-caches", "crawling-root", "scattered-readers", "scattered-overfull", "reboot-members": // hundreds of readers, or ten busy nodes
		return 8
	default:
		return 4
	}
}

func TestMain(m *testing.M) {
	var err error
	if programs, err = os.MkdirTemp("", "tcfault"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(programs)
	_ = os.Chmod(programs, 0o755) // a wrapper runs the product from there, as an ordinary user
	if pool, err = cores.NewPool(); err != nil {
		panic(err)
	}
	crashed, err := crashes.Build(programs, ".", "../../../cmd/treecache")
	if err != nil {
		panic(err)
	}
	m.Run()
	if err := crashed.Close(); err != nil {
		panic(err)
	}
}

// tcfault runs the program on cores of its own.
func tcfault(t *testing.T, args ...string) (string, error) {
	loan := pool.Borrow(coresFor(args))
	defer loan.Return()
	argv := append(loan.Pin(filepath.Join(programs, "tcfault")), args...)
	cmd, began := exec.Command(argv[0], argv[1:]...), time.Now()
	out, err := cmd.CombinedOutput()
	t.Logf("%d cores for %v, and %v of CPU time:\n%s", coresFor(args), time.Since(began).Round(time.Second), (cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Round(time.Second), out)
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
	out, err := tcfault(t, append([]string{"run", "--nodes", "8", "--seconds", "32", "--rest", "50ms"}, flags...)...)
	require.NoError(t, err, out)
	return out
}

// scenarios runs each as a subtest, whose output must match its pattern.
func scenarios(t *testing.T, patterns map[string]string) {
	needRoot(t)
	t.Parallel()
	for name, pattern := range patterns {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			out, err := tcfault(t, "scenarios", name)
			require.NoError(t, err, out)
			assert.Regexp(t, pattern, out)
		})
	}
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
			out, err := tcfault(t, "run", "--nodes", nodes, "--seconds", "14", "--cache-size", "64MiB", "--rest", "50ms", "--only", "kill-cache")
			assert.NoError(t, err, out)
			assert.Contains(t, out, "kill-cache:")
		})
	}
	both.Wait()
}

// Most of these have a fault that lasts longer than a read may wait. `tcfault scenarios` runs all.
func TestScenarios(t *testing.T) {
	scenarios(t, map[string]string{
		"bad-root-disk": `faults: \[bad-disk:`,
		"mount-hang":    `faults: \[mount-hang:`,
		"mount-fail":    `faults: \[mount-fail:`,
		"fail-in-stall": `faults: \[mount-fail:1 storage-stall:1\]`,
		"slow-root":     `faults: \[slow-link:`,
		"stall-members": `faults: \[stall-disk:`,
		"lose-minority": `faults: \[crash:`,
	})
}

func TestTouchingALibraryLargerThanTheCacheGivesNoError(t *testing.T) {
	needRoot(t)
	t.Parallel()
	out, err := tcfault(t, "scenarios", "touched-library")
	require.NoError(t, err, out)
}

func TestARootGivesWayOnlyIfItsLinkIsWorseThanOthers(t *testing.T) {
	scenarios(t, map[string]string{
		"crawling-root": `faults: \[slow-link:1\]`,
		"lossy-root":    `faults: \[lose-large:1\]`,
		"equal-links":   `faults: \[\]`,
	})
}

func TestNoNodeSuffersForTheRootsOwnReadsOrForOneDeadLink(t *testing.T) {
	scenarios(t, map[string]string{
		"reads-hang": `faults: \[reads-hang:1\]`,
		"reads-fail": `faults: \[reads-fail:1\]`,
		"dead-link":  `faults: \[dead-link:1\]`,
	})
}

func TestARootGivesWayForLackOfCPUButNotForSlowStorage(t *testing.T) {
	scenarios(t, map[string]string{
		"starved-root":    `faults: \[starve-cache:\d\]`,
		"lagging-storage": `faults: \[storage-lag:`,
	})
}

// Their readers need 20 of the 25 s that they may wait.
func TestScatteredReadersGetNoError(t *testing.T) {
	scenarios(t, map[string]string{
		"scattered-readers":  `faults: \[\]`,
		"scattered-overfull": `faults: \[\]`,
	})
}

func TestNoCallPassesTheDeadlineWhileRootsAreStruckAndTinyCachesRefetch(t *testing.T) {
	needRoot(t)
	t.Parallel()
	out, err := tcfault(t, "scenarios", "tiny-caches")
	require.NoError(t, err, out)
	assert.Regexp(t, `faults: \[crash:`, out)
	assert.Regexp(t, `most fetches [23]`, out)
}

func TestANodeThatOpensASnapshotTakesTheLastFetch(t *testing.T) {
	needRoot(t)
	t.Parallel()
	out, err := tcfault(t, "scenarios", "saved-thrice")
	require.NoError(t, err, out)
	assert.Contains(t, out, "most fetches 3")
}

func TestAJobOutlivesRestartsOfMostMembers(t *testing.T) {
	needRoot(t)
	t.Parallel()
	out, err := tcfault(t, "run", "--nodes", "5", "--seconds", "18", "--rest", "50ms", "--only", "most-members")
	require.NoError(t, err, out)
	assert.Contains(t, out, "faults: [crash:")
}

func TestOnlyAMajorityThatHasItsMemoryCarriesOn(t *testing.T) {
	scenarios(t, map[string]string{
		"reboot-members": `faults: \[crash:[4-8]\]`,
		"majority":       `faults: \[crash:1\]`,
		"forget-most":    `faults: \[wipe:1\]`,
	})
}

func TestANodeThatHasForgottenGivesAMinorityNoVote(t *testing.T) {
	needRoot(t)
	t.Parallel()
	out, err := tcfault(t, "scenarios", "moving-cut")
	require.NoError(t, err, out)
	assert.Contains(t, out, "faults: [partition:2]")
}

func TestRememberedSoftwareIsNeverStale(t *testing.T) {
	needRoot(t)
	t.Parallel()
	out, err := tcfault(t, "launches", "--seed", "12", "--launches", "5", "--only", "harm-memory,pause")
	require.NoError(t, err, out)
	assert.Regexp(t, `6 launches, [1-5] spared most reads`, out)
}

func TestNewRootsDoNotKeepLookingForARemovedDirectory(t *testing.T) {
	needRoot(t)
	t.Parallel()
	out, err := tcfault(t, "launches", "--seed", "4", "--launches", "3", "--edits", "remove-dir,rename-dir", "--only", "kill-root-cache")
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
	out, err := tcfault(t, "run", "--treecache", bypass, "--out", t.TempDir(), "--nodes", "5", "--seconds", "3", "--only", "none", "--seed", "1")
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
		out, err := tcfault(t, args...)
		require.Error(t, err)
		assert.Contains(t, out, want)
	}
}
