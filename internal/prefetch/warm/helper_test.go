package warm

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLookupsTakeAnotherCoreOnlyOnceTheFirstIsFull(t *testing.T) {
	h, err := NewHelper("/", []int{7, 3})
	require.NoError(t, err)
	for range 3 * lanesPerCore {
		h.freeLane(h.takeLane())
	}
	for range lanesPerCore {
		h.takeLane()
	}
	assert.Equal(t, []int{7}, h.Cores())
	last := h.takeLane()
	assert.Equal(t, []int{7, 3}, h.Cores())
	h.freeLane(last)
	assert.Equal(t, []int{7}, h.Cores())
}
