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
