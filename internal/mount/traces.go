package mount

import (
	"context"
	"time"

	"kestrel.example/treecache/internal/image/memory"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/prefetch/trace"
	"kestrel.example/treecache/internal/view"
)

// traces are the trace that the program's last launch left in the user's memory, and the one that this launch makes.
type traces struct {
	spec *job.Spec
	// recorder is nil on all nodes but the first, and in a mount process that has missed the start.
	recorder *trace.Recorder
	hint     memory.Hint
	loaded   chan *trace.Trace
}

func newTraces(local job.Local, inherited bool) *traces {
	t := &traces{spec: local.Spec, loaded: make(chan *trace.Trace, 1)}
	if local.Node == 0 && !inherited && t.spec.Memory.Trace != "" {
		t.recorder = new(trace.Recorder)
		if t.spec.Lasting {
			go t.saveAtLulls()
		}
	}
	return t
}

// load begins to read the last launch's trace, unless the user has given an order.
func (t *traces) load(ctx context.Context, live view.Node) {
	go func() {
		defer close(t.loaded)
		if file := t.spec.Memory.Trace; file != "" && t.spec.Order == "" {
			if packed, err := memory.ReadFile(ctx, live, file); err == nil {
				t.loaded <- trace.Decode(packed).Within(t.spec.Traces)
			}
		}
	}()
}

// earlier returns that trace or, if there is none, the one that order stands for.
func (t *traces) earlier(order []item.Key) *trace.Trace {
	if loaded := <-t.loaded; loaded != nil {
		return loaded
	}
	return trace.OfOrder(order)
}

// saveAtLulls is for a job's own cache, which the scheduler may kill with no warning when the job ends.
func (t *traces) saveAtLulls() {
	const lull = 3 * time.Second
	var saved, seen int
	for range time.Tick(lull) {
		before := seen
		if seen = t.recorder.Len(); seen == before && seen > saved+saved/16 {
			t.save()
			saved = seen
		}
	}
}

// save is called when the job ends.
func (t *traces) save() {
	if t.recorder.IsNew() {
		t.hint.Write(t.spec.Memory.Trace, t.recorder.Trace().Encode(), t.spec.Instant)
		memory.TrimHints(t.spec.Memory)
	}
}
