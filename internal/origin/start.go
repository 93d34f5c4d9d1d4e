package origin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/ledger"
	"kestrel.example/treecache/internal/view"
)

// start makes the item that lets ranks start, once they need be held no longer.
// It carries the order of an earlier launch to every node, and to every later root.
func (r *Root) start(ctx context.Context) error {
	// The hold outlives a request that is interrupted, and is begun again only if it fails.
	hold := r.hold.Load()
	if hold == nil || hold.outcome() != nil {
		hold = r.spawn(r.holdRanks)
		r.hold.Store(hold)
		r.Scheduler.After(0, func() { r.endIfStalled(hold) })
	}
	var answer item.Answer
	err := r.await(ctx, hold)
	if refusal, ok := errors.AsType[*item.Refusal](err); ok {
		answer = (&item.Refusal{Errno: refusal.Errno, Reason: err.Error()}).Answer()
	} else if err != nil {
		return err
	} else {
		answer.Body = item.PackOrder(r.earlier())
	}
	if err := r.publish(item.Start, answer); err != nil {
		return err
	}
	r.Scheduler.After(0, r.warnOfLargeInput)
	r.Lead()
	return nil
}

// holdRanks returns when all is fetched that must be before ranks start.
func (r *Root) holdRanks() error {
	r.Memory.Open(r.ctx, r.items(item.Demand))
	r.fetchPins()
	if err := r.preload(); err != nil {
		return err
	}
	return r.holdForInput()
}

// Lead is called when this node becomes the root. It takes up, in the background,
// the fetching ahead that the job's start called for and an earlier root left undone.
func (r *Root) Lead() {
	value, started := r.Ledger.Get(r.id(item.Start))
	start, err := decodePublished(value)
	if !started || err != nil || start.Errno != 0 || r.replaying.Swap(true) {
		return
	}
	r.listHints()
	r.Scheduler.After(0, r.resumeInput)
	r.Scheduler.After(0, func() {
		defer r.replaying.Store(false)
		r.Memory.Open(r.ctx, r.items(item.Demand))
		keys, traced := r.Memory.Follow(r.publishedOrder(), r.keepable())
		if !traced { // or else the directories that the program uses are about to be listed
			r.listPackages()
		}
		r.replay(keys)
	})
}

// publishedOrder returns the order that the job's start has carried to the nodes.
func (r *Root) publishedOrder() []item.Key {
	value, _ := r.Ledger.Get(r.id(item.Start))
	start, _ := decodePublished(value) // it is empty until then
	return item.UnpackOrder(start.Body)
}

// earlier returns what an earlier launch fetched, in order.
func (r *Root) earlier() []item.Key {
	if r.Spec.Order == "" {
		return r.Memory.Order()
	}
	keys, err := r.readOrder(r.Spec.Order)
	if err != nil {
		slog.Warn("the launch goes on without its recorded order", "file", r.Spec.Order, "err", err)
	}
	return slices.DeleteFunc(keys, r.isContentOfInput)
}

// isContentOfInput reports whether an order must leave key to the input's own walk, which knows what the caches can keep.
func (r *Root) isContentOfInput(key item.Key) bool {
	return hasContent(key) && job.WithinAny(key.Path, r.Spec.Paths) && !r.Spec.Memory.Keeps(key.Path) && !r.Spec.Saved(key.Path)
}

func hasContent(key item.Key) bool { return key.Kind == item.KindEntry || isRange(key) }

func (r *Root) readOrder(file string) ([]item.Key, error) {
	top, err := view.Live(r.ctx, r.items(item.Demand))
	if err != nil {
		return nil, err
	}
	node, err := view.Resolve(r.ctx, top, file)
	if err != nil {
		return nil, err
	}
	const longest = 64 << 20
	if e := node.Entry(); !e.IsFile() || e.Size > longest {
		return nil, fmt.Errorf("it is not a file of at most %d bytes", longest)
	}
	text := make([]byte, node.Entry().Size)
	if err := node.ReadAt(r.ctx, text, 0); err != nil {
		return nil, err
	}
	return item.ParseOrder(text)
}

// forEachKey calls do for each of keys, several at a time, while this node is the root.
func (r *Root) forEachKey(keys []item.Key, atOnce int, do func(item.Key) error) error {
	return r.forEach(len(keys), atOnce, func(i int) error {
		if !r.Ledger.Leading() {
			return ledger.ErrNotLeader
		}
		return do(keys[i])
	})
}
