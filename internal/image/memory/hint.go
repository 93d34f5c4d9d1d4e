package memory

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"kestrel.example/treecache/internal/job"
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

// HintRoom returns how much of the size of memories is left for manifests and hints.
func HintRoom(m job.Memory) int64 { return m.Size / 128 }

// TrimHints removes the oldest hints of other programs than m's, until the rest fit their room.
func TrimHints(m job.Memory) {
	const most = 200                // since each costs storage a stat here
	entries, _ := os.ReadDir(m.Dir) // what is left is seen to by a later launch
	var hints []fs.FileInfo
	for _, e := range entries {
		if strings.Contains(e.Name(), filepath.Ext(m.Trace)) && !strings.HasPrefix(e.Name(), filepath.Base(m.Trace)) {
			if info, err := e.Info(); err == nil {
				hints = append(hints, info)
			}
		}
	}
	slices.SortFunc(hints, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	var surplus []string
	room := HintRoom(m)
	for i, hint := range hints {
		if room -= hint.Size(); room < 0 || i >= most {
			surplus = append(surplus, hint.Name())
		}
	}
	if len(surplus) > 0 {
		_ = RemoveParts(m.Dir, surplus, nil)
	}
}
