package supervisor

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestUnpackingLeavesTheJobItsMemory(t *testing.T) {
	const gib = 1 << 30
	assert.EqualValues(t, 2*gib, Room{Tmpfs: 100 * gib, Memory: 16 * gib}.forUnpacking(1), "tmpfs is never given back")
	assert.EqualValues(t, 4*gib, Room{Disk: 900 * gib, Memory: 16 * gib}.forUnpacking(2), "page cache is")
	assert.EqualValues(t, gib, Room{Disk: 3 * gib, Memory: 16 * gib}.forUnpacking(1), "the cache takes half of the disk")
	assert.Zero(t, Room{Memory: 16 * gib}.forUnpacking(1))
}
