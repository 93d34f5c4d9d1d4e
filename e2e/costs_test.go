package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/testbed/standin"
)

// costs are what a launch spends on each file that its ranks read. Counts show a slower launch on any machine, as times would not.
type costs struct {
	// These two are for each node.
	fuseRequests, peerMessages float64
	storageOperations          float64
}

func (c costs) assertAtMost(t *testing.T, launch string, budget costs) {
	t.Helper()
	t.Logf("%s: %+v", launch, c)
	assert.LessOrEqual(t, c.fuseRequests, budget.fuseRequests, "FUSE requests in the %s", launch)
	assert.LessOrEqual(t, c.peerMessages, budget.peerMessages, "peer messages in the %s", launch)
	assert.LessOrEqual(t, c.storageOperations, budget.storageOperations, "storage's operations in the %s", launch)
	assert.Positive(t, min(c.fuseRequests, c.peerMessages, c.storageOperations), "a counter is dead")
}

func TestWhatAFileCostsByThePrefix(t *testing.T) {
	ownCores(t, 8)
	const nodes, files, size = 2, 2000, 100
	// A file takes two lookups, and a third before Linux 6.12.
	var major, minor int
	release, _ := os.ReadFile("/proc/sys/kernel/osrelease")
	_, _ = fmt.Sscanf(string(release), "%d.%d", &major, &minor)
	requests := 3.0
	if 100*major+minor < 612 {
		requests++
	}
	for name, c := range map[string]struct {
		owner int
		// acl is the request by which Linux asks for the ACL of what the caller does not own.
		acl float64
	}{"the user's own": {os.Geteuid(), 0}, "another user's": {54321, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sizes := map[string]int{}
			for i := range files {
				sizes[fmt.Sprintf("sw/lib/%d/%d", i/100, i)] = size
			}
			server := serveStandin(t, standin.Config{Dir: writeTree(t, sizes), Age: time.Hour, Restamp: func(a *fuse.Attr) { a.Uid = uint32(c.owner) }})
			tree, memory := mountStandin(t, server, "root")+"/sw", t.TempDir()
			// The second pass stands for a node's other ranks, which should cost nothing.
			read := python(fmt.Sprintf(`
import os
total = 0
for i in 2 * list(range(%d)):
    f = os.open('$TREECACHE_PREFIX%s/lib/%%d/%%d' %% (i // 100, i), os.O_RDONLY)
    total += os.read(f, 4096).count(b'x')
    os.close(f)
print(total, flush=True)`, files, tree))
			launch := func(flags ...string) (spent costs) {
				before := server.Counts().Ops.Total
				job := &cluster{state: t.TempDir()}
				args := append([]string{"local", "--nodes", strconv.Itoa(nodes), "--dir", job.state, "--cache-size", "256MiB"}, flags...)
				job.process = remembering(t, memory, append(args, "--", "sh", "-c", read+"; cat")...)
				job.awaitOutput(t, "\n", nodes)
				for _, n := range job.status(t).Nodes {
					spent.fuseRequests += float64(n.Mount.Requests) / nodes / files
					spent.peerMessages += float64(n.Cache.Messages) / nodes / files
				}
				assert.Equal(t, strings.Repeat(fmt.Sprintln(2*files*size), nodes), job.wait(t).ok(t))
				spent.storageOperations = float64(server.Counts().Ops.Total-before) / files
				return spent
			}

			// The budgets leave room for a busy machine, which spends a little more than a quiet one,
			// since its batches are smaller and storage's client forgets names before the root comes back to them.
			const way = 2 // the most stats of directories above a file, which any FUSE storage is asked for
			launch("--software", tree).assertAtMost(t, "first launch", costs{requests + c.acl, 5, 4.2 + way})
			launch("--software", tree).assertAtMost(t, "second launch", costs{requests + c.acl, 1.5, 1.8 + way})
			snapshot := filepath.Join(t.TempDir(), "sw.snap")
			treecache(t, "snapshot", "save", tree, "--out", snapshot).ok(t)
			launch("--snapshot", snapshot).assertAtMost(t, "launch from a snapshot", costs{requests + c.acl, 1, 0.2})
		})
	}
}
