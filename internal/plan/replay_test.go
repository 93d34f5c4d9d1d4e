package plan

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/plan/trace"
	"kestrel.example/treecache/internal/view"
)

// A starting kernel has a warmer that has yet to make a blank.
type starting struct{ *world }

func (s starting) Fill([]view.File, func([]view.Blank)) { <-s.t.Context().Done() }

func TestTheFirstStepsContentIsAskedForBeforeTheWarmerHasStarted(t *testing.T) {
	inWorld(t, func(w *world) {
		files := w.files("/sw", 2, budget)
		var r trace.Recorder
		for _, base := range []string{"f0000", "f0001"} {
			r.Read(r.Found("/sw", base), trace.Range{Length: budget})
		}
		w.start(job.Spec{Software: []string{"/sw"}})
		w.plan.Start(starting{w})
		w.plan.Replay(r.Trace())
		synctest.Wait()
		assert.Equal(t, budget/2/item.ChunkSize, w.fetched(item.KindChunk, files[0]))
		assert.Zero(t, w.fetched(item.KindChunk, files[1]))
	})
}
