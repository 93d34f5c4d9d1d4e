package ledger

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/topology"
)

// A Fixed is the council's rival: nodes 0, 1 and 2 are the roots, the first one
// that is heard from serves, and each fetches an item at most once. It is as
// small as it can be: it publishes nothing, and it trusts its caller never to
// start it again once its disk is lost.
type Fixed struct {
	cfg  Config
	file *os.File
	stop chan struct{}

	mu      sync.Mutex // guards the rest
	fetched map[item.ID]bool
	silence [MaxFetches]int
}

// OpenFixed starts a node, and reads back what it fetched before a restart.
func OpenFixed(cfg Config) (*Fixed, error) {
	path := filepath.Join(cfg.Dir, "fetched")
	file, err := os.OpenFile(path, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	f := &Fixed{cfg: cfg, file: file, stop: make(chan struct{}), fetched: map[item.ID]bool{}}
	ids, err := os.ReadFile(path)
	for ; len(ids) >= len(item.ID{}); ids = ids[len(item.ID{}):] {
		f.fetched[item.ID(ids)] = true
	}
	if cfg.Self < MaxFetches {
		go f.beat()
	}
	return f, err
}

func (f *Fixed) beat() {
	for {
		select {
		case <-f.stop:
			return
		case <-time.After(tickEvery):
		}
		f.mu.Lock()
		for n := range f.silence {
			f.silence[n]++
		}
		f.mu.Unlock()
		for n := f.cfg.Self + 1; n < MaxFetches; n++ {
			f.cfg.Send(n, []byte{0})
		}
	}
}

// Receive takes a heartbeat.
func (f *Fixed) Receive(from topology.Node, _ []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.silence[from] = 0
}

// Leading reports whether this is a root and all before it are silent.
func (f *Fixed) Leading() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	for n := range min(f.cfg.Self, MaxFetches) {
		if f.silence[n] < patience {
			return false
		}
	}
	return f.cfg.Self < MaxFetches
}

// Grant permits this root's one fetch of id.
func (f *Fixed) Grant(_ context.Context, id item.ID, _ int) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.fetched[id] {
		return ErrSpent
	}
	f.fetched[id] = true
	_, err := f.file.Write(id[:])
	return err
}

// Close stops the node.
func (f *Fixed) Close() error {
	close(f.stop)
	return f.file.Close()
}
