package supervisor

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/job"
)

func TestUnpackingLeavesTheJobItsMemory(t *testing.T) {
	const gib = 1 << 30
	assert.Equal(t, job.Space{Memory: 2 * gib}, Room{Memory: 16 * gib}.forUnpacking(1))
	assert.Equal(t, job.Space{Memory: gib / 2, Disk: 4 * gib}, Room{Disk: 900 * gib, Memory: 16 * gib}.forUnpacking(2))
	assert.Equal(t, job.Space{Memory: gib, Disk: gib}, Room{Disk: 3 * gib, Memory: 16 * gib}.forUnpacking(1), "the cache takes half of the disk")
}
