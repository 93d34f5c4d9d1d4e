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
