package bench

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/bench/usage"
	"kestrel.example/treecache/testbed/workload"
)

func TestThePhasesShowTheTailAndWhatItsMachineDid(t *testing.T) {
	const s = time.Second
	work, err := workload.New("launch-parts", workload.Options{Size: "small", Epochs: 1})
	require.NoError(t, err)
	r := Report{Work: work, Started: time.Unix(100, 0), Timeline: &Timeline{Machines: map[string]usage.Timeline{}}}
	for i := range 20 {
		n := NodeRun{Host: fmt.Sprintf("m%02d", i), Ready: 2 * s, Ranks: []time.Duration{10 * s}}
		n.Loaded = r.Started.Add(6 * s)
		n.InputCalls.Read.Record(s)
		last := usage.Sample{At: 10 * s, Busy: 3 * s, Ranks: 2 * s, Watched: s, Idle: 7 * s, Sent: 40e6}
		if i == 7 { // its host takes half of its time
			n.Ranks[0], last = 26*s, usage.Sample{At: 26 * s, Busy: 2 * s, Ranks: 2 * s, Idle: 24 * s, Stolen: 10 * s}
		}
		r.ByNode, r.Timeline.Machines[n.Host] = append(r.ByNode, n), usage.Timeline{{At: 6 * s, Idle: 6 * s}, last}
	}
	var out strings.Builder
	require.NoError(t, r.WritePhases(&out))
	assert.Contains(t, out.String(), "| input | 10.00 | 10.00 | 26.00 | 16.00 |")
	assert.Contains(t, out.String(), "| input | read | 20 | 1.1s | 1.1s | 1.1s | 21% |")
	assert.Contains(t, out.String(), "| input | mean of the others | 50% | 25% | 0% | 0% | 0% | 25% | 10 | - |")
	assert.Contains(t, out.String(), "| input | 1st from the end | 6.00 | 26.00 | 2.00 | 10% | 0% | 0% | 0% | 50% | 40% |")
	assert.Error(t, Report{Work: work}.WritePhases(&out))
}
