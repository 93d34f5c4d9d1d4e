package rig

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Starve stops those processes for nine tenths of every 200 ms.
func (m *Machine) Starve(which Process) Undo {
	const period = 200 * time.Millisecond
	ctx, stop := context.WithCancel(context.Background())
	var cycle sync.WaitGroup
	cycle.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(period / 10) {
			m.Signal(which, unix.SIGSTOP)
			time.Sleep(period * 9 / 10)
			m.Signal(which, unix.SIGCONT)
		}
	})
	return func() error { stop(); cycle.Wait(); return nil }
}
