package memory

import (
	"os"
	"sync/atomic"
	"time"
)

// A Hint is one job's way to write a small file of a memory, such as a trace.
type Hint struct{ written atomic.Bool }

// Write replaces the file, unless another job has done so since this one's instant. The tasks
// of an array would all write much the same, and a later launch adds what the first one lacked.
func (h *Hint) Write(file string, content []byte, instant time.Time) {
	if info, err := os.Lstat(file); h.written.Load() || err != nil || info.ModTime().Before(instant) || info.ModTime().After(time.Now()) {
		h.written.Store(true)
		_ = WriteFile(file, content) // the scribe says so if the memory cannot be written
	}
}
