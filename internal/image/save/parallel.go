package save

import (
	"context"
	"iter"
)

// window is how many tasks run ahead of the one whose result is awaited. Each
// may hold a chunk.
const window = 96

type task[T any] func() (T, error)

// inOrder runs tasks side by side, and yields their results in order. It does
// not wait for those that are left when its caller stops or ctx ends, since
// storage may never answer them.
func inOrder[T any](ctx context.Context, tasks iter.Seq[task[T]]) iter.Seq2[T, error] {
	type result struct {
		value T
		err   error
	}
	return func(yield func(T, error) bool) {
		var started []chan result
		yieldOldest := func() bool {
			var r result
			select {
			case r = <-started[0]:
			case <-ctx.Done():
			}
			if ctx.Err() != nil {
				r.err = context.Cause(ctx)
			}
			started = started[1:]
			return yield(r.value, r.err)
		}
		for t := range tasks {
			done := make(chan result, 1)
			go func() {
				value, err := t()
				done <- result{value, err}
			}()
			started = append(started, done)
			if len(started) == window && !yieldOldest() {
				return
			}
		}
		for len(started) > 0 {
			if !yieldOldest() {
				return
			}
		}
	}
}

// each is inOrder with a task for each of nodes.
func each[T any](ctx context.Context, nodes []*node, do func(*node) (T, error)) iter.Seq2[T, error] {
	return inOrder(ctx, func(yield func(task[T]) bool) {
		for _, n := range nodes {
			if !yield(func() (T, error) { return do(n) }) {
				return
			}
		}
	})
}
