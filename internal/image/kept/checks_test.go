package kept

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

func TestACheckCountsOnlyForJobsThatHadBegunAndExpectTheSame(t *testing.T) {
	parent, e := t.TempDir(), item.Entry{Ino: 1}
	unchanged, changed := func() bool { return true }, func() bool { return false }
	begin := func() job {
		j := newJob(t, parent, DefaultSize)
		j.Check("/first", e, unchanged)
		return j
	}
	a, b := begin(), begin()
	assert.False(t, a.Check("/file", e, changed))
	assert.False(t, b.Check("/file", e, unchanged))
	assert.True(t, a.Check("/file", e, changed))
	assert.False(t, a.Check("/file", item.Entry{Ino: 1, Size: 1}, changed))
	assert.False(t, begin().Check("/file", e, changed), "it may have changed before this job's instant")

	table, err := os.ReadFile(Dir(parent) + "/" + checksName)
	require.NoError(t, err)
	for row := 0; row < len(table); row += rowSize {
		table[row+timeSize-1]++
	}
	require.NoError(t, os.WriteFile(Dir(parent)+"/"+checksName, table, 0))
	assert.False(t, begin().Check("/file", e, changed), "a damaged time")
}
