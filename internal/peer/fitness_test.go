package peer

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

// A root that takes its trouble for shared gives errors to all nodes' ranks.
func TestTroubleIsSharedOnlyOnceEveryMemberHasSaidSo(t *testing.T) {
	j := startJob(t, 3, 2)
	top, a := j.root(), &ailment{points: []string{"/not a mount"}}
	answer := make(chan struct{})
	for _, n := range j.nodes {
		n.fitness.mountChecks.DoChan(a.points[0], func() (any, error) {
			<-answer
			return nil, errors.New("it fails here too")
		})
	}
	_, found := top.findHeir(a)
	require.False(t, found)
	require.False(t, a.shared.Load(), "members that are slow to answer may be well")

	close(answer)
	j.eventually("the trouble to be shared", func() bool {
		_, found := top.findHeir(a)
		return !found && a.shared.Load()
	})
}
