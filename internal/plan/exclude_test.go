package plan

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
)

func TestATraceIsNotFollowedIntoWhatHasSinceBeenExcluded(t *testing.T) {
	inWorld(t, func(w *world) {
		code, output := w.files("/sw/lib", 3, 100), w.files("/sw/out/run", 3, 100)
		var earlier []item.Key
		for _, p := range append(code, output...) {
			earlier = append(earlier, item.EntryOf(p))
		}
		w.start(job.Spec{Software: []string{"/sw"}, Excluded: []string{"/sw/out"}}, earlier...)
		assert.True(t, w.named[code[2]])
		assert.False(t, w.named[output[2]])
	})
}
