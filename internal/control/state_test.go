package control

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/job"
)

func TestALargeStateTravelsInLinesThatSrunKeepsWhole(t *testing.T) {
	mark := "@treecache-job-4294967295-abcdefghij state " + strings.Repeat("h", 253) + " "
	s := State{Seq: 1, Failure: `{"Seq":9}`, Errors: []Error{{Since: 1, Why: "why"}}}
	for range 128 {
		s.Running = append(s.Running, job.NewRunID())
	}
	lines := strings.SplitAfter(s.Lines(mark), "\n")
	lines = lines[:len(lines)-1]
	assert.Greater(t, len(lines), 2)
	var pieces Pieces
	var got []State
	for _, line := range append(lines[:2:2], lines...) { // the first try is cut short
		assert.LessOrEqual(t, len(line), 1024)
		if state, whole := pieces.Add(strings.TrimSpace(strings.TrimPrefix(line, mark))); whole {
			got = append(got, state)
		}
	}
	assert.Equal(t, []State{s}, got)
}
