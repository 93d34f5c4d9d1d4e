package door

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"
)

const (
	// Patience is how long a call may wait with no live front. The rest of the deadline is for ending the job.
	Patience = 22 * time.Second
	// Tick is the time between a watch's looks.
	Tick = 500 * time.Millisecond
)

// A Watch measures how long calls have waited with nobody to answer them. It counts its own looks
// and reads no clock, so time in which it is suspended does not count.
type Watch struct {
	Trap *Trap

	mu      sync.Mutex
	trapped time.Duration
	fronts  []*watched
}

type watched struct {
	*Front
	pulse  string
	waited time.Duration
}

// Add keeps a front's connection open until it is gone, so that calls wait, and do not fail, if the front dies.
func (w *Watch) Add(f *Front) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.fronts = append(w.fronts, &watched{Front: f})
}

// Look is called once a Tick, and returns the longest wait.
func (w *Watch) Look() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.trapped += Tick; len(w.Trap.Callers()) == 0 {
		w.trapped = 0
	}
	longest := w.trapped
	w.fronts = slices.DeleteFunc(w.fronts, func(f *watched) bool {
		if f.Gone() {
			Message{Files: f.Files()}.Close()
			return true
		}
		f.waited += Tick
		if pulse := head(f.Pulse); pulse != f.pulse || head(f.Waiting) == "0\n" {
			f.pulse, f.waited = pulse, 0
		}
		longest = max(longest, f.waited)
		return false
	})
	return longest
}

func head(f *os.File) string {
	var data [8]byte
	n, _ := f.ReadAt(data[:], 0) // it may be shorter
	return string(data[:n])
}

// End puts the reason in the job's output, as one line, and asks the scheduler to cancel the job.
func (j Job) End(reason string) error {
	line := strings.Join(strings.FieldsFunc(fmt.Sprintf("treecache: %.800s", reason), unicode.IsControl), " ")
	told := run(append(slices.Clone(j.Notify), line))
	if err := run(j.Cancel); err != nil {
		return errors.Join(told, err)
	}
	return nil
}

func run(command []string) error {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	if err := exec.CommandContext(ctx, command[0], command[1:]...).Run(); err != nil {
		return fmt.Errorf("%s: %w", command[0], err)
	}
	return nil
}
