package job

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestEncodingTakesNoMemoryForEachCore(t *testing.T) {
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	Encode("a vote")
	runtime.ReadMemStats(&after)
	assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(8<<20))
}
