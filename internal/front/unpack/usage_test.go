package unpack

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/snapshot"
)

func TestUnpackingIsChosenByWhatRanksDo(t *testing.T) {
	stack := snapshot.Summary{Info: snapshot.Info{StoredBytes: 1900e6}, Entries: 42_500, Files: 40_000, Bytes: 6e9}
	recorded := stack
	recorded.HotBytes = 1500e6
	large, small := limitsFor(stack, 32, false), limitsFor(stack, 4, true)
	for name, c := range map[string]struct {
		limits
		misses, used, beside int64
		want                 bool
	}{
		"an import":                        {large, 1100, 5000, 9000, false},
		"whole directories":                {small, 2000, 200, 210, true},
		"a part, on a large node":          {large, 40_000, 4000, 30_000, true},
		"the same, behind a link":          {small, 40_000, 4000, 30_000, false},
		"at once after a recording of all": {limitsFor(recorded, 4, true), 0, 0, 0, true},
	} {
		chosen := false
		u := usage{limits: c.limits, unpack: func() { chosen = true }}
		u.misses.Store(c.misses)
		u.used.Store(c.used)
		u.beside.Store(c.beside)
		u.consider()
		assert.Equal(t, c.want, chosen, name)
	}
}
