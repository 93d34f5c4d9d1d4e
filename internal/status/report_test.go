package status

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAdviceNamesNoDirectoryThatIsAlreadyInPlace(t *testing.T) {
	s := Summary{Ranks: Mount{Opened: 1, Bypassed: []Tree{{Dir: "/sw/env/lib", HasCode: true}}}}
	launch := Launch{Cached: []string{"/sw/env"}, WorkDir: "/work"}
	assert.Equal(t, "add --in-place /sw/env/lib", NewReport(s, nil, launch).Advice)

	launch.InPlace = []string{"/sw/env"}
	assert.Empty(t, NewReport(s, nil, launch).Advice)

	s.Ranks.Bypassed = append(s.Ranks.Bypassed, Tree{Dir: "/code", HasCode: true})
	assert.Equal(t, "add --software /code", NewReport(s, nil, launch).Advice)
}

func TestRefusedWritesBringAdviceForShufflesAndIndexes(t *testing.T) {
	advice := NewReport(Summary{Ranks: Mount{Opened: 1, Written: []string{"/data/a.grib2.idx"}}}, nil, Launch{}).Advice
	assert.Contains(t, advice, "datasets.disable_caching()")
	assert.Contains(t, advice, "--in-place")
}

func TestReadersAreAdvisedOnlyForShardsThatWaitedForTheRootsLink(t *testing.T) {
	advice := func(seconds float64, read, fetches int64) string {
		s := Summary{Nodes: 8, Ranks: Mount{Opened: 1, ReadBytes: read}, Caches: Cache{RootLinkSeconds: seconds}, Storage: Storage{Bytes: 2 << 30, Fetches: fetches}}
		return NewReport(s, nil, Launch{}).Advice
	}
	assert.Contains(t, advice(17, 2<<30, 2100), "--readers 8")
	assert.Empty(t, advice(2, 2<<30, 2100))
	assert.Empty(t, advice(17, 16<<30, 2100), "every node's link had to carry all of it")
	assert.Empty(t, advice(17, 2<<30, 21_000), "the root reads small files in any case")
}

func TestANodeThatGaveNoCountsIsNotTakenForUnused(t *testing.T) {
	report := NewReport(Summarize(Job{Nodes: []Node{{Up: true, Mount: Mount{Uncounted: 1}}, {Up: true}}}), nil, Launch{})
	assert.Contains(t, report.String(), "it is not known whether ranks read through the cache: 1 node gave no counts")
	assert.Empty(t, report.Advice)
}
