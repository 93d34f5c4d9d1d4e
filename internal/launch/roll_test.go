package launch

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestAStepGoesOnOnlyIfAllOfItsHostsAnswer(t *testing.T) {
	// call has hosts answer at so many seconds, and the step end at 20.
	call := func(answers map[string]time.Duration) (complete bool, batches [][]string, left []string) {
		synctest.Test(t, func(*testing.T) {
			r := newRoll(4)
			var answering sync.WaitGroup
			for host, at := range answers {
				answering.Go(func() {
					time.Sleep(at * time.Second)
					r.answers <- host
				})
			}
			time.AfterFunc(20*time.Second, func() {
				answering.Wait()
				close(r.answers)
			})
			left = r.call([]string{"a", "b", "c", "d"}, func(answered, _ []string) { batches = append(batches, answered) })
			complete = <-r.complete
		})
		return complete, batches, left
	}
	complete, batches, left := call(map[string]time.Duration{"a": 5, "b": 6, "c": 7, "d": 8})
	assert.True(t, complete)
	assert.Empty(t, batches)
	assert.Len(t, left, 4)

	complete, batches, left = call(map[string]time.Duration{"a": 0, "c": 1, "d": 9})
	assert.False(t, complete)
	assert.Equal(t, [][]string{{"a", "c"}, {"d"}}, batches)
	assert.Equal(t, []string{"b"}, left)
}
