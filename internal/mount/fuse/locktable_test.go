package fuse

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestLocksThatAreNeverReleasedAreSweptAway(t *testing.T) {
	table, looks := newLockTable(privateState()), 0
	const files = 20 * leastSweep
	for file := range uint64(files) {
		for _, k := range table.lock(sharedLock{file: file}) {
			if looks++; k.file != 0 {
				table.drop(k)
			}
		}
	}
	assert.Less(t, len(table.byFile), leastSweep)
	assert.Less(t, looks, 2*files)
	assert.Len(t, table.inTheWay(sharedLock{holder: holder{owner: 1}}), 1)
}
