package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The input does not fit on the other seven, so the only free room is on the node that keeps rebooting.
func TestAnItemWithNoFetchLeftIsNotLeftToANodeThatKeepsRebooting(t *testing.T) {
	t.Parallel()
	w, input := filled(t, 8, 70, 0)
	for range 6 {
		w.readAgain(input)
		w.wait(3 * time.Second)
		w.reboot(time.Second, w.all[5])
		w.wait(3 * time.Second)
	}
	w.readAgain(input)
	require.Empty(t, w.errors)
	require.Less(t, w.refetches(), len(input)/8)
}
