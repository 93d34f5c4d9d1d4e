package cache

import (
	"context"
	"os"
	"time"

	"kestrel.example/treecache/internal/job/restart"
	"kestrel.example/treecache/internal/status"
)

// loadInterval is how much of its counting a process that is killed can take with it, besides that of fetches under way.
const loadInterval = 250 * time.Millisecond

// A load is what all of a node's cache processes have asked of storage.
type load struct {
	note    restart.Note[status.Storage]
	earlier status.Storage
	// working is woken as each fetch begins and ends, and after each request of another node.
	working chan struct{}
}

func inheritLoad(file *os.File) *load {
	l := &load{note: restart.Note[status.Storage]{File: file, Slot: restart.StorageLoad}, working: make(chan struct{}, 1)}
	l.earlier, _ = l.note.Load()
	return l
}

// bequeath keeps this process's counts for the next, until ctx ends. Once they stand still, it sleeps until there is work.
func (l *load) bequeath(ctx context.Context, own func() status.Storage) {
	for saved := l.earlier; ctx.Err() == nil; time.Sleep(loadInterval) {
		total := own().Plus(l.earlier)
		if total.Queued, total.Holding = 0, 0; total != saved { // those end with the process
			saved = total
			l.note.Save(func() status.Storage { return total })
			continue
		}
		select {
		case <-l.working:
		case <-ctx.Done():
			return
		}
	}
}
