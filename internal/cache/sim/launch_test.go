package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

// A launch is a whole job: its ranks wait to be let start, load a stack, and then read the
// input that the job names.
type launch struct {
	ranks         int // on each node
	files, chunks int // of the stack, and of the input
	sharded       bool
	// backwards has ranks read the input in the opposite order to the root's walk.
	backwards bool
}

// start starts l's ranks on all nodes but some, and returns the least time that storage
// or the root's link allow.
func (l launch) start(w *world, except ...*node) (floor time.Duration) {
	const filesInDir, fileSize = 20, 50 * kB
	var stack []item.Key
	for dir := range l.files / filesInDir {
		stack = append(stack, w.files(fmt.Sprint("stack/", dir), filesInDir, fileSize)...)
	}
	input := w.files("input/file", l.chunks, item.ChunkSize)
	if l.backwards {
		slices.Reverse(input)
	}
	w.spec.Ranks, w.spec.Paths, w.spec.Software = l.ranks*w.nodes, []string{"/input"}, []string{"/stack"}
	for i, n := range w.all {
		if slices.Contains(except, n) {
			continue
		}
		// Ranks that read the same items are as one to their node.
		n.read([]item.Key{item.Start}, readPattern{}).then = func() {
			n.read(stack, readPattern{ahead: 1, work: time.Millisecond}).then = func() {
				if w.loaded = w.now; !l.sharded {
					n.read(input, readPattern{ahead: 64})
					return
				}
				for rank, share := 0, l.chunks/w.spec.Ranks; rank < l.ranks; rank++ {
					n.read(input[(i*l.ranks+rank)*share:][:share], readPattern{})
				}
			}
		}
	}
	ops, bytes := l.files*w.fileOps+l.chunks, l.files*fileSize+l.chunks*MiB
	return time.Duration(max(float64(ops)/float64(w.storageRate), float64(bytes)/float64(w.linkRate)) * float64(time.Second))
}

func TestAHeldJobReadsItsShardsWithNoError(t *testing.T) {
	t.Parallel()
	type job struct {
		setup
		launch
	}
	jobs := map[string]job{
		"slow links":   {setup{nodes: 30, linkRate: 50e6 / 8}, launch{ranks: 16, chunks: 480, sharded: true}},
		"slow storage": {setup{nodes: 30, storageRate: 10}, launch{ranks: 16, chunks: 480, sharded: true}},
	}
	if *whole {
		jobs["whole"] = job{setup{nodes: 9600, oneLog: true}, launch{ranks: 4, chunks: 38_400, sharded: true}}
	}
	for name, j := range jobs {
		for fault, strike := range map[string]func(*node){"no fault": nil, "root killed": (*node).kill, "root paused": (*node).pause} {
			if strike != nil && j.nodes > 1000 {
				continue
			}
			t.Run(name+", "+fault, func(t *testing.T) {
				t.Parallel()
				w := start(t, j.setup)
				began, victim := w.now, w.leader
				floor := j.start(w, victim)
				if strike != nil {
					w.after(floor/4, func() { strike(victim) })
				}
				took := w.finish()
				t.Logf("%v against %v, held for %v, slowest call %v, %d refetches; the ledger sent a node %d bytes",
					took, floor, w.released-began, w.slowest, w.refetches(), w.ledgerBytes/int64(w.nodes))
				require.Empty(t, w.errors)
				require.Less(t, w.slowest, 20*time.Second)
				require.Less(t, took, floor*5/4)
			})
		}
	}
}

// The stack is a chain of lookups, which leaves storage idle for half of the time.
func TestInputFillsTheTimeThatTheStackLeavesIdle(t *testing.T) {
	t.Parallel()
	l := launch{ranks: 8, files: 2000, chunks: 12_800, sharded: true}
	run := func(named bool, fault func(*node)) (loading, took, floor time.Duration) {
		w := start(t, setup{nodes: 16, cache: 2 * GiB, fileOps: 3})
		began, victim := w.now, w.busiest()
		floor = l.start(w, victim)
		if !named {
			w.spec.Paths = nil
		}
		w.after(2*time.Second, func() { fault(victim) })
		took = w.finish()
		t.Logf("stack %v, all %v, against %v", w.loaded-began, took, floor)
		require.Empty(t, w.errors)
		return w.loaded - began, took, floor
	}
	alone, _, _ := run(false, func(*node) {})
	loading, took, floor := run(true, func(*node) {})
	require.Less(t, loading, alone*5/4, "the stack goes first")
	require.Less(t, took, floor*11/10)
	for _, fault := range []func(*node){(*node).kill, (*node).pause} {
		_, took, _ := run(true, fault)
		require.Less(t, took, floor*6/5)
	}
}

func TestAHeadStartIsNeverEvictedBeforeItIsRead(t *testing.T) {
	t.Parallel()
	const keepable = 8 * 256 * 3 / 5
	for chunks, headStart := range map[int]bool{keepable * 3 / 4: true, 2 * keepable: true, keepable * 11 / 4: true, 4 * keepable: false} {
		w := start(t, setup{nodes: 8, cache: 256 * MiB, fileOps: 3})
		launch{ranks: 1, files: 1000, chunks: chunks, backwards: true}.start(w)
		w.wait(time.Second)
		require.Equal(t, headStart, w.fetches[salt.ID(item.ChunkOf("/input/file", 0))] > 0, chunks)
		w.finish()
		require.Empty(t, w.errors)
		require.Zero(t, w.refetches(), chunks)
	}
}

func TestASmallJobDoesNotCrawlAHugeInput(t *testing.T) {
	t.Parallel()
	const dirs, each = 1000, 300
	w := start(t, setup{nodes: 4, fileOps: 3})
	for dir := range dirs {
		w.files(fmt.Sprint("input/", dir), each, 1)
	}
	w.spec.Paths, w.spec.Software = []string{"/input"}, []string{"/stack"}
	w.all[1].read([]item.Key{item.Start}, readPattern{})
	w.wait(time.Minute)
	require.Less(t, w.operations, dirs*2) // a directory takes four
}
