package root

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/item"
)

func TestARankPassesAFullWindowLaterWhereEveryAnswerIsSlow(t *testing.T) {
	for answer, want := range map[time.Duration]time.Duration{time.Millisecond: turnTimeout, 60 * time.Millisecond: 2 * turnTimeout, time.Second: longestTurnTimeout} {
		synctest.Test(t, func(t *testing.T) {
			q, began := queueOf(1, 256, roomy), time.Now()
			q.timedStat("/", answer, 0)
			first, second := take(t.Context(), q, item.Demand, item.EntryOf("/f")), take(t.Context(), q, item.Demand, item.EntryOf("/g"))
			assert.Equal(t, want, time.Since(began))
			first.leave()
			second.leave()
		})
	}
}
