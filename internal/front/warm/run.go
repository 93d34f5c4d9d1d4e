package warm

import (
	"io"
	"runtime/debug"
)

const (
	// maxQueued is the most urgent work that waits in one queue.
	maxQueued = 4096
	// workers is how many take from each queue, since any step may wait for the network.
	workers = 4
)

// Run carries out what a Helper is given, until the orders end. Whatever it cannot
// read, it leaves for ranks to find out about.
func Run(prefix string, modules []string, orders, sweeps io.Reader) error {
	debug.SetGCPercent(300) // the heap is tiny, and every compiled module passes through it
	files, err := openMounted(prefix)
	if err != nil {
		return err
	}
	go func() {
		// A sweep has readers of its own, so that no rank's directory waits for it.
		swept := startWorkers(0, files.listFor(startWorkers(maxFiles, files.read)))
		for o := range readOrders(sweeps) {
			swept <- o
		}
	}()
	readers := startWorkers(maxQueued, files.read)
	entered, loaded := startWorkers(maxQueued, files.listFor(readers)), startWorkers(maxQueued, files.loadFor(readers))
	faulted := startWorkers(maxQueued, files.advise)
	follower := files.followImports()
	follower.Expect(modules)
	for o := range readOrders(orders) {
		switch o.Why {
		case Entered, Sampled:
			offer(entered, o)
		case Imported:
			follower.Used(o.Path)
		case Loaded:
			offer(loaded, o.Path)
		case Faulted:
			offer(faulted, span{o.Path, int64(o.Piece) * piece, piece})
		}
	}
	return nil
}

// startWorkers returns a queue of the given length, on whose every entry work is called.
func startWorkers[T any](length int, work func(T)) chan<- T {
	queue := make(chan T, length)
	for range workers {
		go func() {
			for next := range queue {
				work(next)
			}
		}()
	}
	return queue
}

func offer[T any](queue chan<- T, v T) {
	select {
	case queue <- v:
	default:
	}
}
