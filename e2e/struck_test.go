package e2e

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/standin"
)

var searchSeed = flag.Uint64("search-seed", 1, "seed of the moments at which searching ranks are struck")

// A blow is a fault that meets ranks in mid-search.
type blow struct {
	// harmless says that every search must still succeed.
	harmless bool
	strike   func(t *testing.T, v victim, pause func())
}

// A victim is a job, its first node's mount process, and its storage.
type victim struct {
	*cluster
	mountProcess int
	storage      *standin.Server
}

var blows = map[string]blow{
	"the front dies": {true, func(t *testing.T, v victim, _ func()) {
		require.NoError(t, syscall.Kill(v.mountProcess, syscall.SIGKILL))
	}},
	"the front dies while the supervisor is stopped": {true, func(t *testing.T, v victim, pause func()) {
		require.NoError(t, v.cmd.Process.Signal(syscall.SIGSTOP))
		assert.NoError(t, syscall.Kill(v.mountProcess, syscall.SIGKILL))
		pause()
		_ = v.cmd.Process.Signal(syscall.SIGCONT) // it may have been resumed, and ended
	}},
	"the mount is lost": {false, func(t *testing.T, v victim, _ func()) { ruin(t, v.mountProcess) }},
	"roots die": {true, func(t *testing.T, v victim, pause func()) {
		for range 2 {
			for _, n := range v.status(t).Nodes {
				if n.Root {
					require.NoError(t, syscall.Kill(n.PID, syscall.SIGKILL))
				}
			}
			pause()
		}
	}},
	"storage fails": {false, func(t *testing.T, v victim, pause func()) {
		v.storage.SetMode(standin.Fail)
		time.Sleep(11 * time.Second) // the root's patience
		pause()
		v.awaitOutput(t, "failed", 1) // a read of content has more patience, and all searches may be in one
		v.storage.SetMode(standin.Up)
	}},
}

// Ranks make every kind of search at once, each in one copy of the code after another, so that they keep needing storage.
func TestRanksThatAreStruckInMidSearchRunNoOtherCode(t *testing.T) {
	ownCores(t, 16)
	const nodes, copies = 2, 8
	first, _ := installSought(t, "first")
	second, _ := installSought(t, "second")
	disk := t.TempDir()
	shell(t, disk, fmt.Sprintf("for i in $(seq %d); do cp -a %s $i; done", copies, first))
	time.Sleep(100 * time.Millisecond) // past the clocks' skew

	for i, name := range slices.Sorted(maps.Keys(blows)) {
		for j, way := range []struct{ flag, prefix string }{{"--software", "$TREECACHE_PREFIX"}, {"--in-place", ""}} {
			t.Run(name+"/"+way.flag, func(t *testing.T) {
				t.Parallel()
				storage := serveStandin(t, standin.Config{Dir: disk, Ops: 100})
				shared := mountStandin(t, storage, "root")
				// To find the mount process can take a busy machine longer than all the searches, so they wait for that.
				begin := t.TempDir() + "/begin"
				script := fmt.Sprintf("export SECOND=%s; echo ready; until [ -e %s ]; do sleep 0.1; done\n", second, begin)
				for _, line := range searches {
					script += fmt.Sprintf("for i in $(seq %d); do (export FIRST=%s%s/$i; %s) || echo failed; done &\n", copies, way.prefix, shared, line)
				}
				// Rank 0 keeps the job going until the blow is over.
				c := &cluster{state: t.TempDir()}
				c.process = startLocal(t, c.state, nodes, script+"wait; cat", way.flag, shared)
				c.awaitOutput(t, "ready", nodes)
				v := victim{c, c.child(t, 0, "front"), storage}
				require.NoError(t, os.WriteFile(begin, nil, 0o644))
				c.awaitOutput(t, "first", 1)

				rng := rand.New(rand.NewPCG(*searchSeed, uint64(2*i+j)))
				pause := func() { time.Sleep(time.Duration(rng.Int64N(int64(time.Second)))) }
				pause()
				blows[name].strike(t, v, pause)
				r := c.wait(t)
				assert.NotContains(t, r.stdout, "second", r.stderr)
				found, sought := strings.Count(r.stdout, "first"), nodes*copies*len(searches)
				if blows[name].harmless {
					assert.Equal(t, sought, found, "%s%s", r.stdout, r.stderr)
				} else {
					assert.Less(t, found, sought, "the blow met no search")
				}
				t.Logf("%d of %d searches found the first code", found, sought)
			})
		}
	}
}
