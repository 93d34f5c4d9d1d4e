package remember

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/image/memory"
	"kestrel.example/treecache/internal/job"
)

func TestInputIsKnownThroughOtherSymlinksInAnyOrder(t *testing.T) {
	links := [][2]string{{"/lustre/p/train/a", "/projects/p/raw/a"}, {"/projects", "mnt"}, {"/mnt/p", "/lustre/p"}}
	for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		r := NewReader(nil, &job.Spec{Memory: job.Memory{Dirs: []string{"/lustre/p"}, Input: []string{"/lustre/p/train"}}})
		r.noteLink("/lustre/p/train/loop", "/loop/a")
		r.noteLink("/loop", "loop")
		for _, i := range order {
			r.noteLink(links[i][0], links[i][1])
		}
		assert.False(t, r.inSoftware("/lustre/p/raw/a"), order)
		assert.True(t, r.inSoftware("/lustre/p/lib/code.py"), order)
	}
}

func TestSoftwareThatIsAlsoPreloadedIsInput(t *testing.T) {
	t.Setenv(memory.Variable, t.TempDir())
	dirs := []string{t.TempDir()}
	m, err := memory.Plan(&job.Spec{Software: dirs, Preloads: dirs}, nil, 0, nil)
	require.NoError(t, err)
	assert.False(t, m.Keeps(dirs[0]+"/train/a"))
}
