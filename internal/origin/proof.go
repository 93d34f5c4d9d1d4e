package origin

import (
	"context"

	"kestrel.example/treecache/internal/item"
)

// fetchProof checks a run of remembered names against storage. It asks for each as any reader does, so a
// rank that wants one meanwhile shares the operation, and none is lost if the proof is begun again with more urgency.
// The proof is logged, so a later root goes on where this one stopped.
func (r *Root) fetchProof(ctx context.Context, f *fetch) error {
	r.Memory.Open(r.ctx, r.items(item.Demand))
	run := r.Memory.Run(int(f.key.Index), r.publishedOrder)
	urgency, atOnce := item.Idle, laneWidth // the replay has the same stats, in a better order
	if f.urgency == item.Demand {
		urgency, atOnce = item.Demand, len(run.Questions)
	}
	answers := make([]item.Answer, len(run.Questions))
	err := r.forEach(len(answers), atOnce, func(i int) error {
		answers[i], _ = r.items(urgency).Whole(ctx, run.Questions[i]) // whoever needs the name will meet any failure
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	return r.publish(f.key, run.Proof(answers))
}

// feedsProof reports whether key is a stat that a proof stands for. Few nodes will ask for it then, and
// it costs no fetch, so it needs no keeper.
func (r *Root) feedsProof(key item.Key) bool {
	_, ok := r.Memory.ProofOf(key)
	return ok
}
