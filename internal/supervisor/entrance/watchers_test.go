package entrance

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestWatchersAreBoundedThoughNoneHasStartedYet(t *testing.T) {
	var e Entrance
	offered := func(whom Watched) (taken int) {
		for range 1000 {
			if e.admit(nil, whom) {
				taken++
			}
		}
		return taken
	}
	assert.Equal(t, manyWatchers, offered(Siblings))
	assert.Equal(t, mostWatchers()-manyWatchers, offered(RestOfStep))
}
