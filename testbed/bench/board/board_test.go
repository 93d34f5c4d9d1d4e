package board

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func open(t *testing.T) (*Board, Guest) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	b := Serve(l, "agenda")
	t.Cleanup(b.Close)
	return b, Guest{Name: "a", Address: l.Addr().String(), Agenda: "agenda"}
}

func TestGatherGivesUpOnASilentGuestAndIgnoresAStranger(t *testing.T) {
	b, guest := open(t)
	require.NoError(t, guest.Leave(t.Context(), "topic", 1))
	guest.Name = "stranger"
	require.NoError(t, guest.Leave(t.Context(), "topic", 2))
	assert.Equal(t, map[string]int{"a": 1}, Gather[int](t.Context(), b, "topic", []string{"a", "silent"}, time.Now()))
}

func TestANoticeReachesEarlyAndLateGuests(t *testing.T) {
	b, guest := open(t)
	go func() {
		Gather[int](t.Context(), b, "topic", []string{"a"}, time.Now().Add(time.Minute))
		b.Post("topic", "go")
	}()
	require.NoError(t, guest.Leave(t.Context(), "topic", 1))
	for range 2 {
		var notice string
		require.NoError(t, guest.Await(t.Context(), "topic", &notice))
		assert.Equal(t, "go", notice)
	}
}

func TestAGuestWithAnotherAgendaIsTurnedAway(t *testing.T) {
	_, guest := open(t)
	guest.Agenda = "other"
	assert.ErrorContains(t, guest.Await(t.Context(), "topic", nil), "same flags")
}

func TestAGuestGivesUpOnABoardThatIsGone(t *testing.T) {
	b, guest := open(t)
	require.NoError(t, guest.Leave(t.Context(), "topic", 1))
	b.Close()
	assert.ErrorContains(t, guest.Await(t.Context(), "topic", nil), "no answer")
}
