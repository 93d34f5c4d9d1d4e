package root

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// inRounds runs a schedule of small directories and then a large one, so many pieces at once, and returns the rounds.
func inRounds(small, large, atOnce int, inTurn bool) (rounds [][]int) {
	s := newSchedule[int]()
	for place := range small + large {
		s.add(place, fmt.Sprint(min(place, small)), inTurn)
	}
	for s.space(atOnce); ; {
		var round []int
		var taken []*scheduled[int]
		for range atOnce {
			if place, line := s.take(); line != nil {
				round, taken = append(round, place), append(taken, line)
			}
		}
		if round == nil {
			return rounds
		}
		for _, line := range taken {
			s.giveBack(line)
		}
		rounds = append(rounds, round)
	}
}

func TestALargeDirectoryIsValidatedEarlyEnoughToKeepStorageFull(t *testing.T) {
	const small, large = 4000, 40
	for _, atOnce := range []int{4, 40} {
		rounds := inRounds(small, large, atOnce, true)
		require.LessOrEqual(t, len(rounds), (small+large)/atOnce+large/8)
		for _, round := range rounds {
			require.LessOrEqual(t, len(slices.DeleteFunc(slices.Clone(round), func(place int) bool { return place < small })), 1)
		}
		order := slices.Concat(rounds...)
		require.Less(t, slices.Max(order[:small/4]), small/4, "nothing goes much earlier than it must")
		slices.Sort(order)
		require.Len(t, slices.Compact(order), small+large)
	}
}

func TestNamesThatTakeNoTurnsAreValidatedInOrderOfUse(t *testing.T) {
	rounds := inRounds(100, 100, 10, false)
	require.Len(t, rounds, 20)
	require.True(t, slices.IsSorted(slices.Concat(rounds...)))
}
