package plan

import (
	"fmt"
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/job"
)

func TestAPlanKeepsOnlySoManyDirectoriesOfInput(t *testing.T) {
	inWorld(t, func(w *world) {
		const room = 20
		var samples []string
		for i := range 200 {
			samples = append(samples, w.files(fmt.Sprintf("/data/s%03d", i), 1, 100)...)
		}
		frames := w.files("/data/video", 50, 100)
		w.files("/data/env/lib", 1, 100)
		w.start(job.Spec{Software: []string{"/data/env"}})
		w.plan.inputRoom.Store(room)
		var seen []weak.Pointer[directory]
		for _, sample := range samples {
			f := w.stat(sample).(*file)
			assert.NoError(t, f.ReadAt(t.Context(), make([]byte, 100), 0))
			seen = append(seen, weak.Make(f.dir))
		}
		// A rank's directory lasts while the kernel holds it, and its files are guessed as ever.
		video := w.stat("/data/video")
		for i := range 5 {
			_, err := video.Lookup(t.Context(), fmt.Sprintf("f%04d", i))
			assert.NoError(t, err)
			w.stat("/")
		}
		assert.Zero(t, w.read(frames[5]))
		assert.Same(t, w.stat("/data/env/lib"), w.stat("/data/env/lib"), "software always has room")

		runtime.GC()
		kept := 0
		for _, d := range seen {
			if d.Value() != nil {
				kept++
			}
		}
		assert.LessOrEqual(t, kept, room)
		runtime.KeepAlive(w.plan)
	})
}
