package status

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func troubledJob(nodes int) (j Job) {
	for i := range nodes {
		j.Nodes = append(j.Nodes, Node{
			Node: i, Host: fmt.Sprint("n", i), Up: i%100 != 1,
			Cache: Cache{Term: 2, Capacity: 1 << 20},
			Mount: Mount{Lookups: 10, Misses: 4, Hits: 3, Waits: 1, WaitSeconds: float64(i), Errors: 2, Failures: []Failure{
				{Path: "/a\nb", Reason: "it changed"}, {Path: fmt.Sprint("/own/", i), Reason: "no answer"},
			}},
		})
	}
	j.Nodes[2].Root, j.Nodes[2].Storage = true, Storage{Calls: 1234, Bytes: 5 << 20, Prefetched: 10}
	return j
}

func TestStatusSaysWhatIsWrongAndWhere(t *testing.T) {
	assert.Equal(t, `2 of 3 nodes up, the root is node 2 (n2)
  ranks    20 lookups (8 missing), 0 B read
  storage  1,234 calls, 5.0 MiB read, 10 prefetched items
  caches   0 B of 2.0 MiB used, 0 B sent between nodes
  slowest  node 2 (n2) waited 2.0 s
  down     node 1 (n1)
  faults   1 election of a new root node
  errors   4 given to ranks
           "/a\nb" on 2 nodes: it changed
           "/own/0" on 1 node: no answer
           "/own/2" on 1 node: no answer
`, Summarize(troubledJob(3)).String())
}

func TestTextStaysShortAtAnySize(t *testing.T) {
	s := Summarize(troubledJob(9600))
	assert.Less(t, strings.Count(s.String(), "\n"), 16)
	assert.Less(t, len(Report{Summary: s}.String()), 1000)
	assert.Contains(t, s.String(), "and 88 more")
	s = Merge([]Summary{s, {Owner: Owner{Job: "12.pbs", UID: 1000}}})
	assert.Contains(t, s.Prometheus(), "# TYPE treecache_nodes_up gauge\n"+`treecache_nodes_up{job_id="12.pbs",uid="1000"} 9504`+"\n")
}

func TestEveryCounterIsSummarized(t *testing.T) {
	n := Node{Up: true}
	for _, counters := range []any{&n.Mount, &n.Cache, &n.Storage} {
		for _, v := range reflect.ValueOf(counters).Elem().Fields() {
			if one := reflect.ValueOf(1); one.CanConvert(v.Type()) {
				v.Set(one.Convert(v.Type()))
			}
		}
	}
	s := Summarize(Job{Nodes: []Node{n}})
	assert.Equal(t, n, Node{Up: true, Mount: s.Ranks, Cache: s.Caches, Storage: s.Storage})
}

func TestPreloadThatCannotFitIsExplained(t *testing.T) {
	j := troubledJob(10)
	j.Nodes[2].Storage.PreloadFound = 6 << 20
	assert.Empty(t, Summarize(j).Overflow())
	j.Nodes[2].Storage.PreloadFound = 8 << 20
	assert.Contains(t, Summarize(j).Overflow(), "8.0 MiB so far, but this job's caches can keep about 6.0 MiB")
}
