package standin

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAGateHoldsTheNthReadBelowItsPathForTheModeThatFollows(t *testing.T) {
	s, _, mnt := realTree(t, map[string]string{"d/a": "a", "d/b": "b", "d/c": "c", "dd": "dd"})
	read := func(name string) error { _, err := os.ReadFile(mnt + "/" + name); return err }
	gate := s.HoldRead("d", 2)
	defer gate.Open()
	require.NoError(t, read("dd"))
	require.NoError(t, read("d/a"))

	held := make(chan error, 1)
	go func() { held <- read("d/b") }()
	select {
	case <-gate.Reached():
	case err := <-held:
		require.FailNow(t, "it was not held", "%v", err)
	}
	assert.Equal(t, map[string]int{"dd": 1, "d/a": 1}, s.Counts().Files)
	s.SetMode(Fail)
	gate.Open()
	require.ErrorIs(t, <-held, syscall.EIO)

	s.SetMode(Up)
	require.NoError(t, read("d/c"))
}
