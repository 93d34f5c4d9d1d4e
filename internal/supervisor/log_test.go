package supervisor

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAStalledLogKeepsItsFirstLinesAndIsUsedAgain(t *testing.T) {
	log, stalled := io.Pipe()
	w := newImpatientWriter(stalled)
	for i := range 2 * logBacklog {
		fmt.Fprintf(w, "%04d", i)
	}
	line := make([]byte, 4)
	for i := range logBacklog {
		_, err := io.ReadFull(log, line)
		require.NoError(t, err)
		require.Equal(t, fmt.Sprintf("%04d", i), string(line))
	}
	require.Eventually(t, func() bool { return w.unwritten.Load() == 0 }, time.Minute, time.Millisecond)
	fmt.Fprint(w, "next")
	_, err := io.ReadFull(log, line)
	require.NoError(t, err)
	require.Equal(t, "next", string(line))
}
