package plan

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
)

func TestSoftwareThatWasDroppedDuringAHoldIsWaitedForOnceInEachDirectory(t *testing.T) {
	inWorld(t, func(w *world) {
		const dirs = 20
		var code []string
		for i := range dirs {
			code = append(code, backwards(w.files(fmt.Sprint("/sw/d", i), 10, 100))...)
		}
		w.start(job.Spec{Software: []string{"/sw"}})
		w.plan.LoadSoftware(w.t.Context(), item.Opening{Input: 4 * heldInput, Room: held.Room}, 0)
		assert.Len(t, w.stored, len(code))

		clear(w.ahead)
		clear(w.stored)
		assert.Equal(t, dirs, w.read(code...))
	})
}

func TestSoftwareThatIsStillInThePageCacheIsNotFetchedAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		code := w.files("/sw", 50, 100)
		w.start(job.Spec{Software: []string{"/sw"}})
		w.plan.LoadSoftware(w.t.Context(), item.Opening{Input: 4 * heldInput, Room: held.Room}, 0)
		clear(w.ahead)
		w.read(code...)
		assert.Zero(t, w.fetched(item.KindEntry, "/sw"))
	})
}
