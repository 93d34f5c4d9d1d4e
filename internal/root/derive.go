package root

import (
	"context"
	"errors"
	"slices"
	"time"

	"kestrel.example/treecache/internal/item"
)

// fromOtherItem caches f's item if it can be made from another that the job has, and so
// spares storage: a piece from what is around it, a range from its halves, attributes from the
// entry, or the first chunk of an inline file, which an old order may name.
func (r *Root) fromOtherItem(ctx context.Context, f *fetch) (found bool, err error) {
	var answer item.Answer
	switch key := f.key; {
	case key.Kind == item.KindGuess:
		answer, err = r.guess(ctx, f)
		found = true
	case isRange(key) && f.urgency == item.Demand && r.below(key) > 0 && (r.left(key) <= 0 || r.hasFreshPiece(key)):
		if answer, found, err = r.cutPiece(ctx, f); !found && err == nil {
			answer, err = r.assemble(ctx, f)
			found = true
		}
	case key.Kind == item.KindPiece:
		answer, found, err = r.cutPiece(ctx, f)
	case key.Kind == item.KindStat && r.Ledger.Fetches(r.id(item.EntryOf(key.Path))) > 0:
		r.awaitCopy(ctx, item.EntryOf(key.Path)) // storage's file may have changed since
		answer, found = r.Cache.Read(item.EntryOf(key.Path))
		if entry, refusal := answer.Entry(); found && refusal == nil {
			entry.Inline = false
			answer = item.Answer{Meta: entry.Append(nil)}
		}
	case key == item.ChunkOf(key.Path, 0):
		answer, err = r.items(f.urgency).Whole(ctx, item.EntryOf(key.Path))
		entry, _ := answer.Entry() // a refusal is not inline, and prepare passes it on
		answer, found = item.Answer{Body: answer.Body}, entry.Inline
	}
	if !found || err != nil {
		return false, err
	}
	if f.key.IsPart() || r.below(f.key) > 0 { // a replica's copy could push out the only one of what it was made from
		return true, r.Cache.Add(f.key, answer, Budget{Left: r.Spec.MaxFetches}, nil)
	}
	return true, r.cache(f.key, answer)
}

// guess returns the piece that a guess stands for, if the job has it or can spare the first fetch of its bytes.
func (r *Root) guess(ctx context.Context, f *fetch) (item.Answer, error) {
	piece, urgency := f.key, f.urgency
	if piece.Kind = item.KindPiece; r.left(piece) < max(r.Spec.MaxFetches, 2) {
		urgency = item.Idle
	}
	answer, err := r.items(urgency).Whole(ctx, piece)
	if errors.Is(err, ErrUnwanted) {
		err = item.ErrCostlyGuess
	}
	return answer, err
}

// cutPiece takes a piece from an item around it that the job has.
func (r *Root) cutPiece(ctx context.Context, f *fetch) (answer item.Answer, found bool, err error) {
	for _, around := range f.key.Around() {
		switch _, waitsForPiece := r.assembling.Load(around); {
		case waitsForPiece:
		case r.Ledger.Fetches(r.id(around)) > 0: // or is being fetched
			r.awaitCopy(ctx, around)
			switch refusal, changed := r.change(around); { // no fetch can make up for a hasty look
			case r.Cache.Has(around):
			case changed:
				if _, err := r.seekUnchanged(around, f.urgency, refusal); err != nil {
					return answer, false, err
				}
			case f.urgency == item.Demand && r.left(f.key) <= 0:
				r.Peers.Search(r.ctx, around, r.budget(around))
			}
			answer, found = r.Cache.ReadPart(around, f.key)
			err = ctx.Err()
		default:
			answer, found = r.Cache.ReadPart(around, f.key)
		}
		if found || err != nil {
			break
		}
	}
	return answer, found, err
}

// hasFreshPiece reports whether a part of a range has just been fetched, and the job still has it.
func (r *Root) hasFreshPiece(key item.Key) bool {
	return slices.ContainsFunc(key.Halves(), func(half item.Key) bool {
		return r.readers.isFresh(r.id(half)) && (r.Cache.Has(half) || r.Peers.Recover(r.ctx, half, r.budget(half))) || r.hasFreshPiece(half)
	})
}

// assemble makes a range from its halves. So a piece that the job has is not fetched again,
// and one that has used up its fetches does not bar the rest.
func (r *Root) assemble(ctx context.Context, f *fetch) (whole item.Answer, _ error) {
	r.assembling.Store(f.key, true)
	defer r.assembling.Delete(f.key)
	entry, err := r.items(f.urgency).Entry(ctx, f.key.Path)
	if err != nil {
		return whole, err
	}
	keys := slices.DeleteFunc(f.key.Halves(), func(key item.Key) bool { offset, _ := key.Range(); return offset >= entry.Size })
	halves := make([]item.Answer, len(keys))
	if err := r.forEach(len(keys), len(keys), func(i int) (err error) { // side by side, since a chunk can lie in hundreds of pieces
		halves[i], err = r.items(f.urgency).Whole(ctx, keys[i])
		return err
	}); err != nil {
		return whole, err
	}
	for _, half := range halves {
		if half.Errno != 0 {
			return half, nil
		}
		whole.Body = append(whole.Body, half.Body...)
	}
	return whole, nil
}

// awaitCopy caches an item that has been granted, if the job still has it. An idle request
// never fetches again, but may join one that waits behind all ranks, so its time is limited.
func (r *Root) awaitCopy(ctx context.Context, key item.Key) {
	_ = r.within(ctx, time.Second, func() error { return r.Cache.Await(r.ctx, key, item.Idle) })
}
