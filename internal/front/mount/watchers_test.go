package mount

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestWatchersAreBoundedThoughNoneHasStartedYet(t *testing.T) {
	offered := func(whom Watched) (taken int) {
		for range 1000 {
			if admit(whom) {
				taken++
				t.Cleanup(func() { dismiss(nil) })
			}
		}
		return taken
	}
	assert.Equal(t, manyWatchers, offered(Siblings))
	assert.Equal(t, mostWatchers()-manyWatchers, offered(RestOfStep))
}
