package root

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestAReaderIsPassedOverOnlyForLatenessThatOthersDoNotShare(t *testing.T) {
	lagging := func(late ...int) (nodes []int) {
		var ro roster
		for node, count := range late {
			ro.addLate(node, count)
		}
		for node := range late {
			if ro.lags(node, len(late)) {
				nodes = append(nodes, node)
			}
		}
		return nodes
	}
	assert.Empty(t, lagging(0, 0, 0, 0))
	assert.Empty(t, lagging(0, 9, 10, 11))
	assert.Equal(t, []int{1}, lagging(0, 1))
	assert.Equal(t, []int{3}, lagging(0, 4, 0, 136, 4, 12), "a slow replica makes others late too")
}

func TestARestEndsOnceAllThatWasGivenUpHasCome(t *testing.T) {
	var ro roster
	now, hung, sound := time.Now(), &delegatedRead{reader: 1}, &delegatedRead{reader: 1}
	ro.noteAsked(hung, now)
	ro.noteAsked(sound, now)
	ro.giveUp(hung)
	ro.rest(1, longestRest, now, errReaderIsLate)
	ro.noteAnswered(sound, true)
	assert.True(t, ro.rests(1, now))
	ro.noteAnswered(hung, true)
	assert.False(t, ro.rests(1, now))
}
