package window

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func startAll(w *Queue[string, string], limit int) (started []string) {
	for name, ok := w.Start(limit); ok; name, ok = w.Start(limit) {
		started = append(started, name)
	}
	return started
}

func TestEachPriorityHasTheRoomThatEarlierOnesLeave(t *testing.T) {
	var w Queue[string, string]
	push := func(name string, p Priority, cost int) { w.Push(name, name, p, cost) }
	push("guess", 2, 9)
	push("second guess", 2, 1)
	push("need", 1, 4)
	assert.Equal(t, []string{"need", "guess"}, startAll(&w, 10))

	push("second need", 1, 6)
	push("third need", 1, 1)
	push("copy", Exempt, 100)
	assert.Equal(t, []string{"copy", "second need"}, startAll(&w, 10), "a guess holds up no need")
	assert.True(t, w.Started("guess"))
	assert.Equal(t, 2, w.Waiting())

	w.Leave("guess")
	w.Leave("second need")
	assert.Equal(t, []string{"third need", "second guess"}, startAll(&w, 10))
}

func TestPushingAgainMovesWork(t *testing.T) {
	var w Queue[string, string]
	w.Push("a", "a", 2, 1)
	w.Push("b", "b", 2, 1)
	w.Push("b", "b", 1, 1)
	assert.Equal(t, []string{"b"}, startAll(&w, 1))
	w.Push("b", "b", 2, 1)
	assert.Equal(t, []string{"a"}, startAll(&w, 1))
	assert.Equal(t, 2, w.Len())
}
