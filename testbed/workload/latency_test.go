package workload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestAQuantileIsAtMostAQuarterAboveTheTrueTime(t *testing.T) {
	for took := 4 * time.Nanosecond; took < 2*time.Minute; took += took/7 + 1 {
		var fast, slow Latencies
		for range 99 {
			fast.Record(took / 4)
		}
		slow.Record(took)
		fast.Add(slow)
		assert.Greater(t, fast.Quantile(1), took)
		assert.LessOrEqual(t, fast.Quantile(1), took+took/4)
		assert.Less(t, fast.Quantile(0.99), took)
		assert.Equal(t, 99*(took/4)+took, fast.Total)
	}
	assert.Zero(t, Latencies{}.Quantile(0.5))
}
