package root

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/job"
)

func TestAPathAmongTheJobsOwnCodeIsInput(t *testing.T) {
	withRoot(t, nil, func(f *fake) {
		spec := f.root.Spec
		spec.Software, spec.Paths = []string{"/d"}, []string{"/d", "/d/sub"}
		assert.Equal(t, []string{"/d/sub"}, f.root.inputs())
		spec.Environments = []job.Environment{{Dirs: []string{"/d"}}}
		assert.Empty(t, f.root.inputs())
	})
}
