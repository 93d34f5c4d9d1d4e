package trace

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// told returns each use as a line of text.
func told(t *Trace) (lines []string) {
	for _, u := range t.Uses {
		line := fmt.Sprint(t.Path(u.Name), u.Read)
		for dir, base := range t.Misses(u) {
			line += " " + t.Path(Name{dir, string(base)})
		}
		lines = append(lines, line)
	}
	return lines
}

func TestRepeatedUsesTakeTheirPlacesAmongNewOnes(t *testing.T) {
	var first, second Recorder
	for _, base := range []string{"a", "b", "c", "d"} {
		first.Read(first.Found("/old", base), Range{0, 10})
		first.Missed("/searched", base)
	}
	earlier := first.Trace()

	second.Repeat(earlier, earlier.Uses[:2])
	second.Read(second.Found("/old", "a"), Range{10, 5})
	assert.False(t, second.IsNew())
	second.Found("/new", "x")
	second.Missed("/new", "y")
	second.Repeat(earlier, earlier.Uses[3:])
	assert.True(t, second.IsNew())
	assert.Equal(t, []string{
		"/old/a[{0 15}] /searched/a", "/old/b[{0 10}] /searched/b", "/new/x[] /new/y", "/old/d[{0 10}] /searched/d",
	}, told(second.Trace()))
	assert.Equal(t, told(first.Trace()), told(earlier), "a replay is still reading that")
}

func TestATraceHoldsOverAMillionNames(t *testing.T) {
	var r Recorder
	for range 1 << 20 {
		r.Missed("/sw", "absent")
	}
	require.NotEqual(t, Unrecorded, r.Found("/sw", "last"))
}
