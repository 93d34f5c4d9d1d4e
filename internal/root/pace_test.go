package root

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// A server answers after a round trip, but no more often than once an interval.
type server struct{ roundTrip, interval time.Duration }

// drive keeps as many fetches running as p allows, and returns the depth that it ends at.
func (s server) drive(p *pace) int {
	for range 2000 {
		p.note(max(s.roundTrip, time.Duration(p.limit())*s.interval), p.limit(), 0)
	}
	return p.limit()
}

func TestDepthJustCoversTheRoundTrip(t *testing.T) {
	const interval = 500 * time.Microsecond
	for _, roundTrip := range []time.Duration{interval, 3 * time.Millisecond, 6 * time.Millisecond} {
		p, needed := newPace(28), int(roundTrip/interval)
		depth := server{roundTrip, interval}.drive(&p)
		assert.GreaterOrEqual(t, depth, needed)
		assert.LessOrEqual(t, depth, needed+needed/2+2)
	}
}

func TestStorageThatNeverQueuesGetsTheMostCalls(t *testing.T) {
	p := newPace(28)
	assert.Equal(t, 28, server{roundTrip: time.Millisecond}.drive(&p))
}

func TestDepthRecoversWhenOtherJobsSlowStorageDown(t *testing.T) {
	p := newPace(28)
	server{roundTrip: 200 * time.Microsecond}.drive(&p)
	assert.Equal(t, 28, server{roundTrip: 20 * time.Millisecond}.drive(&p))
}

func TestDepthRecoversFromAQuickFirstStatWhileARankKeepsAsking(t *testing.T) {
	p := newPace(28)
	p.note(time.Microsecond, 1, 0)
	for range 2000 {
		p.note(3*time.Millisecond, p.limit()+1, 0)
	}
	assert.Equal(t, 28, p.limit())
}
