package status

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/item"
)

func TestASnapshotIsAdvisedOnlyWhereItHelpsMuch(t *testing.T) {
	var fetched []item.Key
	for i := range manyNames {
		fetched = append(fetched, item.EntryOf(fmt.Sprint("/env/", i)), item.ChunkOf("/few/large", uint32(i)))
	}
	of := func(nodes int, seconds float64, problems ...Problem) Report {
		return Report{Phases: []Phase{{Seconds: seconds}}, Summary: Summary{Nodes: nodes, Problems: problems, Storage: Storage{Fetches: int64(len(fetched))}}}
	}
	assert.Contains(t, of(2, 60).WhySave("/env", fetched), "8,000 names")
	assert.Empty(t, of(2, 60).WhySave("/few", fetched))
	assert.Empty(t, of(1, 60).WhySave("/env", fetched))
	assert.Empty(t, of(2, 5).WhySave("/env", fetched))

	changed, lost := Problem{Failure: Failure{Path: "/env/a", Changed: true}}, Problem{Failure: Failure{Path: "/few/a"}}
	assert.Contains(t, of(1, 1, changed, lost).WhySave("/env", nil), "changed")
	assert.Empty(t, of(1, 1, changed, lost).WhySave("/few", nil))
}

func TestASnapshotOfInputIsAdvisedOnlyForManySmallFilesThatStayAsTheyAre(t *testing.T) {
	var fetched []item.Key
	for i := range manyNames {
		large := fmt.Sprint("/large/", i)
		fetched = append(fetched, item.EntryOf(fmt.Sprint("/small/", i)), item.EntryOf(large), item.ChunkOf(large, 0))
	}
	r := Report{Phases: []Phase{{Seconds: 60}}, Summary: Summary{Nodes: 2, Storage: Storage{Fetches: int64(len(fetched))}}}
	assert.Contains(t, r.WhySaveInput("/small", fetched), "8,000 small files")
	assert.Empty(t, r.WhySaveInput("/small", fetched[3:]))
	assert.Empty(t, r.WhySaveInput("/large", fetched))
	r.Problems = []Problem{{Failure: Failure{Path: "/small/1", Changed: true}}}
	assert.Empty(t, r.WhySaveInput("/small", fetched))
}
