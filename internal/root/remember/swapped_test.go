package remember

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAJobJoinsNoSegmentThatAnotherUserCouldHaveWritten(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.launch()
	segment := s.segments()[0]
	require.NoError(t, os.Chmod(segment, 0o666))
	w := &Writer{store: newStore(s.memory, nil)} // to which the segment is one of its own job's
	require.ErrorIs(t, w.copySegment(t.Context(), segment), errUnreadable)
}
