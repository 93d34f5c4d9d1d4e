package status

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestARecordKeepsTheLoadOfARootThatHasDied(t *testing.T) {
	r := Record{Launches: make([]RecordedLaunch, 3)}
	r.Launches[0].Update(Summary{Storage: Storage{Calls: 70}}, time.Now())
	r.Launches[0].Update(Summary{Problems: []Problem{{Failure: Failure{Reason: "changed"}}}}, time.Now())
	r.Launches[2].Update(Summary{Storage: Storage{Calls: 5}}, time.Now())
	r.End(time.Now())
	assert.EqualValues(t, 75, r.Storage.Calls)
	assert.Equal(t, []string{"changed"}, r.Errors)
}

func TestARecordCallsANodeDownOnlyIfTheJobOutlivesIt(t *testing.T) {
	problem := Problem{Failure{Reason: "changed"}, 1}
	whole := Summary{Nodes: 2, Up: 2, Ranks: Mount{ReadBytes: 16}, Problems: []Problem{problem}}
	part := Summary{Nodes: 2, Up: 1, Ranks: Mount{ReadBytes: 8}, Down: []Place{{1, "n2"}}}
	var l RecordedLaunch
	l.Poll(whole, time.Now())
	l.Poll(part, time.Now())
	assert.Equal(t, whole, *l.Summary, "the job may be ending")
	l.Poll(part, time.Now())
	assert.Equal(t, part.Down, l.Down)
	assert.Equal(t, whole.Ranks, l.Ranks)
	assert.Equal(t, whole.Problems, l.Problems)
}
