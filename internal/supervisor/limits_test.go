package supervisor

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAWideNodeUsesFewerCoresUnderATightLimitOnThreads(t *testing.T) {
	for threadLimit, want := range map[int]int{150: 7, 256: 8, 512: 16, 4096: 32, math.MaxInt: 32} {
		share := coreShare(100, 1, threadLimit)
		assert.Equal(t, want, share, "under %d", threadLimit)
		assert.LessOrEqual(t, threadsForCores(share), threadLimit/4, "most are left for ranks and for calls to storage")
	}
	assert.Equal(t, 4, coreShare(4, 1, 150))
}

func TestTheEstimateOfThreadsCountsTheWarmersOnAWideNode(t *testing.T) {
	for cores, warmers := range map[int]int{7: 18, 16: 42} {
		assert.GreaterOrEqual(t, threadsForCores(cores), 2*cores+warmers, "%d cores", cores)
	}
	assert.Equal(t, 2, threadsForCores(1), "nodes that crowd a machine are not refused for it")
}

func TestTheEstimateOfThreadsCountsTheMountProcessesOnAWideNode(t *testing.T) {
	const cacheProcess, mountProcess, warmer = 32, 60, 51
	assert.GreaterOrEqual(t, threadsForCores(32), cacheProcess+mountProcess+warmer)
}
