package root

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

// start makes the item that lets ranks start, once they need be held no longer. It opens the job too, if the hold has not.
func (r *Root) start(ctx context.Context) error {
	var answer item.Answer
	err := r.await(ctx, r.beginHold())
	if refusal, ok := errors.AsType[*item.Refusal](err); ok {
		answer = (&item.Refusal{Errno: refusal.Errno, Reason: err.Error()}).Answer()
	} else if err != nil {
		return err
	}
	if err := r.publish(item.Start, answer); err != nil {
		return err
	}
	if answer.Errno != 0 {
		return r.open(func() item.Answer { return answer })
	}
	err = r.open(func() item.Answer { return item.Opening{Earlier: r.earlier()}.Answer() })
	r.Lead()
	return err
}

// beginHold returns the hold. It outlives a request that is interrupted, and is begun again only if it fails.
func (r *Root) beginHold() *event {
	r.beginning.Lock()
	defer r.beginning.Unlock()
	hold := r.hold.Load()
	if hold == nil || hold.outcome() != nil {
		hold = r.spawn(r.holdRanks)
		r.hold.Store(hold)
		r.Scheduler.After(0, func() { r.endIfStalled(hold) })
	}
	return hold
}

// open makes the item that lets nodes read, unless a root has. It carries the order of an earlier
// launch to every node, and to every later root.
func (r *Root) open(answer func() item.Answer) error {
	if _, opened := r.Ledger.Get(r.id(item.Open)); opened {
		return nil
	}
	return r.publish(item.Open, answer())
}

// openEarly lets nodes load software while ranks are held for a walk, as soon as its size can be guessed.
// Together with any preload, that is all bytes.
func (r *Root) openEarly(p progress, all int64) {
	_, opened := r.Ledger.Get(r.id(item.Open))
	hasSoftware := len(r.Spec.Software)+len(r.Spec.Snapshots)+len(r.Spec.InPlace) > 0
	// Only a preload can take the room that is meant for software.
	hasRoom := len(r.Spec.Preloads) == 0 || p.sampled() && all <= r.keepable()
	if opened || !hasSoftware || !hasRoom || p.files == 0 || p.dirsLeft > 0 {
		return
	}
	_ = r.open(func() item.Answer { // fails only when the next root takes over
		return item.Opening{Earlier: r.earlier(), Held: true, Input: p.bytes(), Room: r.softwareRoom()}.Answer()
	})
	r.fetchSoftware()
}

// softwareRoom returns how much software may be fetched on a guess. Held input takes up to what is
// keepable, and replicas have room for a quarter more.
func (r *Root) softwareRoom() int64 {
	if r.started() {
		return r.keepable()
	}
	return r.keepable() / 5
}

// stage returns the answer to Open or Start, if the job has come so far and was not refused.
func (r *Root) stage(key item.Key) (_ item.Answer, reached bool) {
	value, reached := r.Ledger.Get(r.id(key))
	answer, err := decodePublished(value)
	return answer, reached && err == nil && answer.Errno == 0
}

// holdRanks returns when all is fetched that must be before ranks start.
func (r *Root) holdRanks() error {
	sized := r.sizeUpInput()
	r.Memory.Open(r.ctx, r.items(item.Demand))
	r.fetchPins()
	if err := r.preload(); err != nil {
		return err
	}
	if err := r.holdForInput(); err != nil {
		return err
	}
	return r.await(r.ctx, sized)
}

// Lead is called when this node becomes the root. It takes up, in the background,
// the fetching ahead that the job's start called for and an earlier root left undone.
func (r *Root) Lead() {
	r.fetchSoftware()
	if _, started := r.stage(item.Start); started {
		r.Scheduler.After(0, r.resumeInput)
		r.Scheduler.After(0, r.secure)
	}
}

// fetchSoftware begins to fetch what an open job's ranks will probably load.
func (r *Root) fetchSoftware() {
	if _, opened := r.stage(item.Open); !opened || r.replaying.Swap(true) {
		return
	}
	r.listHints()
	r.Scheduler.After(0, func() {
		room := r.softwareRoom()
		defer func() {
			if r.replaying.Store(false); r.softwareRoom() > room {
				r.fetchSoftware()
			}
		}()
		p, err := r.validate(r.ctx)
		if err != nil {
			return
		}
		keys, traced := r.Memory.Follow(r.publishedOrder(), room)
		if !traced { // or else the directories that the program uses are about to be listed
			r.listPackages()
		}
		r.replay(p, keys)
	})
}

// publishedOrder returns the order that the job's opening has carried to the nodes.
func (r *Root) publishedOrder() []item.Key {
	answer, _ := r.stage(item.Open)
	opening, _ := answer.Opening() // it is empty until then
	return opening.Earlier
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
