package root

import (
	"fmt"
	"syscall"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/ledger"
)

// Only an item's replicas are asked before it is fetched again, and a silent one passes for having no copy. That is harmless
// unless the file has changed. Storage's refusal is then only noted, and becomes the answer once every node has said that it has no copy.

// changeOf is the note that stands for key if storage has refused it.
func changeOf(key item.Key) item.Key {
	n := refusalOf(key.Path)
	if !isRange(key) {
		n.Index = 1 + uint32(key.Kind) // a refused range says nothing of the attributes
	}
	return n
}

// mayHideCopy reports whether storage's answer says that content has changed which the job has fetched before.
func (r *Root) mayHideCopy(f *fetch, answer item.Answer) bool {
	return answer.Errno == syscall.ESTALE && (isRange(f.key) || f.key.Kind == item.KindEntry) && f.seen+r.overlapping(f.key) > 0
}

// noteChange logs such an answer, and has its fetch look again.
func (r *Root) noteChange(key item.Key, answer item.Answer) error {
	if _, err := r.Ledger.Publish(r.ctx, r.id(changeOf(key)), encodePublished(answer)); err != nil {
		return err
	}
	return ledger.ErrConflict
}

// change returns storage's refusal if key's file is known to have changed.
func (r *Root) change(key item.Key) (_ item.Answer, changed bool) {
	value, _ := r.Ledger.Get(r.id(changeOf(key)))
	answer, _ := decodePublished(value) // which is zero if there is none
	return answer, answer.Errno == syscall.ESTALE
}

// seekUnchanged looks on every node for an item that storage refuses. It fails while a silent node may have it.
func (r *Root) seekUnchanged(key item.Key, urgency item.Urgency, refusal item.Answer) (found bool, _ error) {
	for first := r.Scheduler.Now(); ; {
		began := r.Scheduler.Now()
		found, silent, _ := r.Peers.Search(r.ctx, key, r.budget(key))
		if found {
			return true, nil
		}
		switch silence := r.silenceSoFar(silent, began); {
		case !r.Ledger.Leading():
			return false, ledger.ErrNotLeader
		case silent == 0:
			return false, nil
		case urgency != item.Demand:
			return false, ErrUnwanted
		case max(silence, began.Sub(first)) > r.Spec.Patience()*2/3:
			return false, fmt.Errorf("%w (%s): %s", item.ErrChanged, r.describeSilence(silent), refusal.Meta)
		}
		if err := r.sleep(searchEvery); err != nil {
			return false, err
		}
	}
}
