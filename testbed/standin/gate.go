package standin

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
)

// A Gate stops reads at a chosen point, so that a test can deal its fault exactly there.
type Gate struct {
	path            string
	nth             int64
	reads           atomic.Int64
	reached, opened chan struct{}
	open            sync.Once
}

// HoldRead holds the nth read from now of the file at path, or of any below it, and all that follow it.
// Paths are those of Counts, and nth counts from 1.
func (s *Server) HoldRead(path string, nth int) *Gate {
	g := &Gate{path: path, nth: int64(nth), reached: make(chan struct{}), opened: make(chan struct{})}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.gates = append(s.gates, g)
	return g
}

// Reached is closed when the first read is held.
func (g *Gate) Reached() <-chan struct{} { return g.reached }

// Held returns how many reads have come since the gate began to hold them.
func (g *Gate) Held() int { return int(max(g.reads.Load()-g.nth+1, 0)) }

// Open lets reads go on for good. Those that were held meet the mode that the server has by then.
func (g *Gate) Open() { g.open.Do(func() { close(g.opened) }) }

func (g *Gate) covers(path string) bool {
	return g.path == "." || path == g.path || strings.HasPrefix(path, g.path+"/")
}

// passGates returns when no gate holds the request.
func (s *Server) passGates(req request) {
	s.mu.Lock()
	gates := s.gates
	s.mu.Unlock()
	if len(gates) == 0 || req.Verb < verbRead || req.Paid {
		return
	}
	f, err := s.source.open(req.Handle)
	if err != nil {
		return // the answer has that error
	}
	for _, g := range gates {
		if g.covers(f.path()) {
			g.pass(s.ctx)
		}
	}
}

func (g *Gate) pass(ctx context.Context) {
	read := g.reads.Add(1)
	if read == g.nth {
		close(g.reached)
	}
	if read >= g.nth {
		select {
		case <-g.opened:
		case <-ctx.Done():
		}
	}
}
