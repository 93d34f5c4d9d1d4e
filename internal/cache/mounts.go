package cache

import (
	"sync"
	"time"
)

// mountRaces runs the race for each mount by itself, since one that is down everywhere has no end.
type mountRaces struct {
	mu sync.Mutex // guards the fields below
	// ended says when each mount's last race did, and is zero while it lasts.
	ended map[string]time.Time
	// late counts the mounts whose answer is overdue.
	late int
}

// begin runs race in the background, unless the mount at point has one, or has just had.
func (m *mountRaces) begin(point string, race func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if ended, ok := m.ended[point]; ok && (ended.IsZero() || time.Since(ended) < stuckAfter) {
		return
	}
	if m.ended == nil {
		m.ended = map[string]time.Time{}
	}
	m.ended[point] = time.Time{}
	go func() {
		race()
		m.mu.Lock()
		defer m.mu.Unlock()
		m.ended[point] = time.Now()
	}()
}

func (m *mountRaces) isRacing(point string) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	ended, ok := m.ended[point]
	return ok && ended.IsZero()
}

// addLate changes the count of late mounts, and says whether there are none.
func (m *mountRaces) addLate(mounts int, say func(none bool)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.late += mounts
	say(m.late == 0)
}
