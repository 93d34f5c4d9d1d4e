package plan

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/prefetch/agenda"
	"kestrel.example/treecache/internal/view"
)

// A watched kernel passes on the path of each store, and waits until that is taken.
type watched struct {
	*world
	stores chan string
	path   string
}

func (k watched) Fill(files []view.File, store func([]view.Blank)) {
	k.path = files[0].Path
	store([]view.Blank{k})
}

func (watched) Wanted() bool          { return true }
func (k watched) Store([]byte, int64) { k.stores <- k.path }

func TestAnEarlierStepOvertakesLaterOnesThatWaitForACore(t *testing.T) {
	inWorld(t, func(w *world) {
		paths, kernel := w.files("/sw", 5, 100), watched{world: w, stores: make(chan string)}
		w.start(job.Spec{})
		w.plan.Start(kernel)
		for i, p := range slices.Backward(paths) {
			f := w.plan.resolve(p).(*file)
			go w.plan.fillAt(w.plan.ahead, agenda.Later.Then(i), []load{{file: f, ranges: whole(f)}})
			synctest.Wait()
		}
		for _, i := range []int{4, 0, 1, 2, 3} {
			assert.Equal(t, paths[i], <-kernel.stores)
		}
	})
}
