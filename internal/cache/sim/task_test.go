package sim

import (
	"context"
	"iter"
	"time"
)

// A task is one of the root's, run as a coroutine. It runs only within an event of its
// process, and the world stands still meanwhile, so a run is as repeatable as without it.
type task struct {
	node    *node
	process *process
	resume  func() (struct{}, bool)
	stop    func()
	suspend func(struct{}) bool
}

// testOver is the panic that unwinds a task which is still waiting when its test ends.
type testOver struct{}

func (n *node) newTask(after time.Duration, run func()) *task {
	t := &task{node: n, process: n.process}
	n.later(after, func() {
		t.resume, t.stop = iter.Pull(func(suspend func(struct{}) bool) {
			defer func() {
				delete(n.tasks, t)
				if p := recover(); p != nil && p != (testOver{}) {
					panic(p)
				}
			}()
			t.suspend, n.tasks[t] = suspend, true
			run()
		})
		t.run()
	})
	return t
}

func (t *task) run() {
	if t.resume != nil {
		t.node.running = t
		t.resume()
	}
}

// poke has t look whether its wait is over.
func (t *task) poke() { t.node.after(0, func() { t.node.in(t.process, t.run) }) }

// scheduler is a node as its root's Scheduler.
type scheduler struct{ *node }

func (s scheduler) Now() time.Time                     { return time.Unix(0, int64(s.now)) }
func (s scheduler) After(d time.Duration, task func()) { s.newTask(d, task) }

func (s scheduler) Wait(ctx context.Context, start func(wake func())) error {
	t, woken := s.running, false
	start(func() { woken = true; t.poke() })
	for !woken {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if !t.suspend(struct{}{}) {
			panic(testOver{})
		}
	}
	return nil
}

func (s scheduler) sleep(d time.Duration) {
	_ = s.Wait(context.Background(), func(wake func()) { s.later(d, wake) })
}
