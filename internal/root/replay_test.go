package root

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/item"
)

func TestRememberedContentIsFetchedInBatchesJustBeforeItsValidation(t *testing.T) {
	withRoot(t, []item.Key{large}, func(f *fake) {
		const runs, chunksOfRun = 3 * validationsAhead, replayedAtOnce / 2
		p := &validator{checks: map[item.Key]*check{}}
		var keys []item.Key
		for number := range runs {
			stat := item.StatOf(fmt.Sprint("/d/", number))
			p.runs = append(p.runs, &run{number: number})
			p.checks[stat], keys = &check{run: p.runs[number]}, append(keys, stat)
			for i := range chunksOfRun {
				keys = append(keys, item.ChunkOf(large.Path, uint32(number*chunksOfRun+i)))
			}
		}
		f.root.validator.Store(p)
		go f.root.replay(p, keys)
		for validated, run := range p.runs {
			time.Sleep(time.Second)
			synctest.Wait()
			batches := (min(validated+validationsAhead, runs)*chunksOfRun + replayedAtOnce - 1) / replayedAtOnce
			f.locked(func() { assert.Equal(f, batches*replayedAtOnce, f.keptChunks, "after %d proofs", validated) })
			run.ended.fire(nil)
		}
	})
}
