package remember

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/image/kept"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

func TestJobsOnANodeEachCheckEveryFileThemselves(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.memory.Packs, s.memory.PacksSize = t.TempDir(), kept.DefaultSize
	s.launch()
	begin := func() *launch {
		l := s.start()
		_, err := view.Resolve(t.Context(), l.top, "env/d0/f4")
		require.NoError(t, err)
		return l
	}
	first, second := begin(), begin()
	s.readAll(first)
	ops, _ := s.cost(func() { s.readAll(second) })
	assert.Greater(t, ops, int64(len(s.want)*2/3), "another job may be looking at another tree")

	s.write("env/d1/f5", "xy"+s.want["env/d1/f5"][2:])
	s.readAll(begin())
}

func TestAKeptPackIsNotServedOnceItsFileHasBeenRewritten(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.memory.Packs, s.memory.PacksSize, s.memory.Snapshots = t.TempDir(), kept.DefaultSize, []string{s.top + "/image"}
	for _, last := range []string{"old", "new"} {
		require.NoError(t, os.WriteFile(s.disk+"/image", []byte(noise(2*item.ChunkSize)+last), 0o644))
		for _, want := range []int{len(last), 0} {
			l := s.start()
			_, bytes := s.cost(func() {
				answer, err := l.Whole(t.Context(), item.ChunkOf(s.top+"/image", 2))
				require.NoError(t, err)
				assert.Equal(t, last, string(answer.Body))
			})
			assert.EqualValues(t, want, bytes)
		}
	}
}
