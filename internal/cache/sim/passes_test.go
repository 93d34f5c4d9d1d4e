package sim

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

var matrix = flag.Int64("matrix", 0, "print the whole matrix of passes over input, for caches of so many MiB; see journal/unread-bytes.md")

// A cell is a way to make passes over input, on 4 nodes of 4 ranks.
type cell struct {
	order  string
	record int64
	// how is "read", "mmap", or "hidden" for reads whose calls the mount cannot see.
	how string
	// percent is the input's size, in that of the caches.
	percent int64
	// lose, unless empty, is "root" or "replica": the node that comes back with nothing in the second pass.
	lose string
}

// run returns storage's operations in each pass that has no error, and the first error.
func (c cell) run(t *testing.T, cache int64, passes int) (operations []int, failure string) {
	const nodes, ranks, files = 4, 16, 8
	w := start(t, setup{nodes: nodes, cache: cache, seed: uint64(c.record)})
	all := w.records(nodes*cache*c.percent/100, c.record, max(nodes*cache*c.percent/100/files/c.record, 1))
	var kernels []*kernel
	for _, n := range w.all {
		kernels = append(kernels, n.newKernel())
		kernels[n.self].hidesCalls = c.how == "hidden"
	}
	for pass := range passes {
		before, records := w.operations, orders[c.order](w, slices.Clone(all))
		for i := range ranks {
			k := kernels[i%nodes]
			clear(k.pages)
			k.read(records[len(records)*i/ranks:len(records)*(i+1)/ranks], c.how == "mmap", readPattern{work: time.Duration(i) * 10 * time.Microsecond})
		}
		if pass == 1 && c.lose != "" {
			for w.reading > 0 && w.operations < before+operations[0]/2 {
				w.step()
			}
			w.reboot(time.Second, w.all[(int(w.leader.self)+map[string]int{"replica": 1}[c.lose])%nodes])
		}
		if w.finish(); len(w.errors) > 0 {
			return operations, fmt.Sprintf("%d errors in pass %d, such as %s", len(w.errors), pass+1, w.errors[0])
		}
		operations = append(operations, w.operations-before)
	}
	return operations, ""
}

func TestTheMatrixOfPasses(t *testing.T) {
	if *matrix == 0 {
		t.Skip("it only prints; give -matrix")
	}
	var cells []cell
	for _, c := range []cell{
		{"shards", 128 << 10, "read", 0, ""}, {"shards", 128 << 10, "mmap", 0, ""}, {"columns", 704 << 10, "read", 0, ""},
		{"shuffled", 5_000_000, "read", 0, ""}, {"shuffled", 1_500_000, "read", 0, ""}, {"shuffled", 300_000, "read", 0, ""},
		{"shuffled", 110_000, "read", 0, ""}, {"shuffled", 64 << 10, "read", 0, ""}, {"shuffled", 10_000, "read", 0, ""},
		{"shuffled", 1_500_000, "mmap", 0, ""}, {"shuffled", 64 << 10, "mmap", 0, ""}, {"shuffled", 1_500_000, "hidden", 0, ""},
	} {
		for _, variant := range []cell{{percent: 55}, {percent: 200}, {percent: 200, lose: "root"}, {percent: 200, lose: "replica"}, {percent: 500}} {
			c.percent, c.lose = variant.percent, variant.lose
			cells = append(cells, c)
		}
	}
	for _, c := range cells {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			operations, failure := c.run(t, *matrix*item.ChunkSize, maxFetches)
			fmt.Printf("%v %v %.150s\n", c, operations, cmp.Or(failure, "ok"))
		})
	}
}

func TestInputOfTwiceTheCachesPassesThreeTimesThoughTheKernelReadsAhead(t *testing.T) {
	t.Parallel()
	for _, c := range []cell{{"shuffled", 5_000_000, "read", 200, ""}, {"shuffled", 1_500_000, "read", 200, ""}, {"shards", 128 << 10, "read", 200, ""}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			_, failure := c.run(t, 32*MiB, maxFetches)
			require.Empty(t, failure)
		})
	}
}

func TestOneShuffledPassByPageFaultsGivesNoError(t *testing.T) {
	t.Parallel()
	_, failure := cell{"shuffled", 64 << 10, "mmap", 200, ""}.run(t, 16*MiB, 1)
	require.Empty(t, failure)
}
