package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/status"
	"kestrel.example/treecache/testbed/workload"
)

func TestAStruckNodeCountsOnlyForWrongAnswers(t *testing.T) {
	summed := func(struck workload.Result) Report {
		r := Report{Method: Live, Run: 1}
		r.addRun(&Config{Hosts: []string{"a", "b", "cut"}, Struck: []string{"cut"}}, map[string]finishing{
			"a":   {Nodes: []NodeRun{{Host: "a", Node: 0, Ranks: []time.Duration{1, 2, 3}}}},
			"cut": {Nodes: []NodeRun{{Host: "cut", Node: 2, Ranks: []time.Duration{20}}}},
			"b":   {Nodes: []NodeRun{{Host: "b", Node: 1, Ranks: []time.Duration{9}, Result: struck}}, Strike: &Strike{Node: 1}},
		})
		r.judge(&Config{}, nil)
		return r
	}
	r := summed(workload.Result{Errors: 4})
	assert.Empty(t, r.Problems)
	assert.Equal(t, 4, r.Struck.Errors)
	assert.EqualValues(t, 3, r.Slowest)
	assert.EqualValues(t, 2, r.Median)
	assert.EqualValues(t, 20, r.StruckSlowest)
	assert.Len(t, summed(workload.Result{Wrong: 1}).Problems, 1)
}

func TestWhatFailsARun(t *testing.T) {
	for want, c := range map[string]struct {
		Report
		Config
	}{
		"errors on healthy": {Report: Report{Healthy: workload.Result{Errors: 1}}},
		"fetched 4 times":   {Report: Report{Method: Live, Storage: Load{MostMisses: 4}}},
		"a call took":       {Report: Report{Method: Saved, Struck: workload.Result{SlowestCall: 31 * time.Second}}},
		"were lost":         {Report: Report{Lost: []string{"a", "b"}}, Config: Config{MayLose: 1}},
		"did not take":      {Config: Config{Fault: Fault{Action: "kill"}}},
	} {
		c.judge(&c.Config, nil)
		require.Len(t, c.Problems, 1, want)
		assert.Contains(t, c.Problems[0], want)
	}
}

func TestTheInteriorVictimIsNeverTheRootNorItsWholeMachine(t *testing.T) {
	job := status.Job{Nodes: []status.Node{
		{Node: 0, Host: "a", Up: true, Root: true, Descendants: 9},
		{Node: 1, Host: "a", Up: true, Descendants: 5},
		{Node: 2, Host: "b", Up: true},
		{Node: 3, Host: "b", Up: true, Descendants: 2},
	}}
	for fault, want := range map[Fault]int{{Victim: "root"}: 0, {Victim: "interior"}: 1, {Victim: "interior", WholeMachine: true}: 3} {
		victim, ok := fault.choose(job)
		assert.True(t, ok)
		assert.Equal(t, want, victim.Node)
	}
}
