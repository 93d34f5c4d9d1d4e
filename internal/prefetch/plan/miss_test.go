package plan

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/prefetch/trace"
	"kestrel.example/treecache/internal/view"
)

func TestOnlyARanksMissesAreTracedWhenAFilterAnswers(t *testing.T) {
	inWorld(t, func(w *world) {
		w.file("/sw/there", "")
		w.recorder = new(trace.Recorder)
		w.start(job.Spec{SavedDirs: []string{"/sw"}})
		dir := w.stat("/sw").(view.Filtered)
		assert.False(t, dir.Miss([]byte("early"), true), "its names are not known yet")
		w.stat("/sw/there")
		assert.False(t, dir.Miss([]byte("there"), true))
		assert.True(t, dir.Miss([]byte("warmed"), false))
		assert.True(t, dir.Miss([]byte("sought"), true))

		var missed []string
		recorded := w.recorder.Trace()
		for _, u := range recorded.Uses {
			for _, base := range recorded.Misses(u) {
				missed = append(missed, string(base))
			}
		}
		assert.Equal(t, []string{"sought"}, missed)
	})
}
