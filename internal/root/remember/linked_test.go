package remember

import (
	"os"
	"path"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/image/memory"
	"kestrel.example/treecache/internal/job"
)

func TestWhatTheInputLinksToIsNotRemembered(t *testing.T) {
	s := newSite(t)
	s.write("env/raw/a", "private")
	s.write("env/raw/more/b", "secret")
	s.write("env/raw/next", "ahead")
	for link, target := range map[string]string{"env/data/a": "../raw/a", "data/more": s.top + "/env/raw/more", "data/project": "../env"} {
		require.NoError(t, os.MkdirAll(s.disk+"/"+path.Dir(link), 0o755))
		require.NoError(t, os.Symlink(target, s.disk+"/"+link))
		s.want[link], s.want[path.Dir(link)] = target, ""
	}
	t.Setenv(memory.Variable, t.TempDir())
	var err error
	s.memory, err = memory.Plan(&job.Spec{Software: s.memory.Dirs, Paths: []string{s.top + "/env/data", s.top + "/data"}}, nil, 0, nil)
	require.NoError(t, err)
	s.launch()
	_, bytes := s.launch()
	assert.EqualValues(t, len("private")+len("secret")+len("ahead"), bytes)
}
