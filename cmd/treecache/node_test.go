package main

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestNodesAreAnnouncedTogetherButDoNotWaitForOneThatIsStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		settled, began := make(chan int), time.Now()
		for node, ms := range []time.Duration{5000, 5900, 6800, 60_000} {
			time.AfterFunc(ms*time.Millisecond, func() { settled <- node })
		}
		assert.Equal(t, []int{0, 1, 2}, takeBurst(settled, 4, time.Second))
		assert.Equal(t, 7800*time.Millisecond, time.Since(began))
		assert.Equal(t, []int{3}, takeBurst(settled, 1, time.Second))
		assert.Equal(t, time.Minute, time.Since(began), "the last, or only, node waits for none")
	})
}
