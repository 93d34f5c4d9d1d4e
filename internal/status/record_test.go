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
