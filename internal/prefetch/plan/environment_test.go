package plan

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/job"
)

func TestAJobsOwnCacheTakesAnEnvironmentForSoftwareThoughNobodyHasNamedIt(t *testing.T) {
	for mark, isSoftware := range map[string]bool{"conda-meta/history": true, "pyvenv.cfg": true, "README": false} {
		inWorld(t, func(w *world) {
			dirs := w.tree(300)
			w.file("/sw/"+mark, "")
			w.start(job.Spec{Lasting: true})
			w.read(slices.Concat(dirs[:20]...)...)
			assert.Equal(t, isSoftware, len(w.stored) > liveLead*200/2, "%d files are stored beside %s", len(w.stored), mark)
		})
	}
}
