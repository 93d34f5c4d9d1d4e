package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/testbed/workload"
)

func TestEachMethodIsHeldToItsTightestLimit(t *testing.T) {
	links := &Links{Up: []int64{100, 300}, Down: []int64{250, 400}, Root: 500, Storage: 10}
	stack := workload.Demand{Ops: 60, Remembered: 20, Packed: 1, Bytes: 3000, Sent: 1000, Received: 1000}
	for _, c := range []struct {
		floor
		method  Method
		compute bool
		want    Limit
	}{
		{floor{Capacity{links, 0}, stack}, Live, true, Limit{"storage", 60 * time.Second}},
		{floor{Capacity{links, 0}, stack}, Live, false, Limit{"storage-link", 300 * time.Second}},
		{floor{Capacity{links, 0}, stack}, Remembered, true, Limit{"storage", 20 * time.Second}},
		{floor{Capacity{links, 0}, stack}, Staged, false, Limit{"uplinks", 5 * time.Second}},
		{floor{Capacity{links, 9 * time.Second}, stack}, Saved, true, Limit{"warm", 9 * time.Second}},
		{floor{Capacity{links, 0}, workload.Demand{Sent: 1600, Received: 100}}, Live, true, Limit{"root-link", 3 * time.Second}},
	} {
		assert.Equal(t, c.want, c.limit(&Config{StorageOps: 1, Compute: c.compute}, c.method))
	}
}

func TestSecondCopiesAddTheRootsOwnShareToItsLink(t *testing.T) {
	f := floor{Capacity{Links: &Links{Root: 400}}, workload.Demand{Sent: 1600, Received: 400}}
	assert.Equal(t, 4*time.Second, f.withCopies(Limit{"root-link", 3 * time.Second}))
	assert.Zero(t, f.withCopies(Limit{"storage", time.Minute}))
}
