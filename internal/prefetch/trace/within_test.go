package trace

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestWithinLeavesOutOnlyTheNamesInOtherDirectories(t *testing.T) {
	var r Recorder
	r.Found("/project", "train.py")
	r.Missed("/project", "torch")
	r.Missed("/env", "torch.so")
	r.Read(r.Found("/env", "torch.py"), Range{0, 9})
	r.Missed("/project", "numpy")
	r.Found("/project", "model.py")

	part := r.Trace().Within(func(dir string) bool { return dir == "/env" })
	assert.Equal(t, []string{"", "/env/torch.py"}, part.Paths())
	assert.Equal(t, []Range{{0, 9}}, part.Uses[1].Read)
	var missed []string
	for _, u := range part.Uses {
		for dir, base := range part.Misses(u) {
			missed = append(missed, part.Path(Name{dir, string(base)}))
		}
	}
	assert.Equal(t, []string{"/env/torch.so"}, missed)
}
