package helper

import (
	"log"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/sys/timed"
)

// Processes that came by ssh can outlast a job, and any error would look to them like a missing file. So storage is
// bound before the job's mounts go, and those go before any call that waits on them is answered.

// leave gives the prefix and the covers back to storage, once the cache has ended.
func (h *helper) leave() {
	t := h.tenant.Load()
	defer lockView()()
	if h.view != nil && h.isOnTop(t) {
		if err, _ := timed.CallAwake(viewTime, h.view.bindAll); err != nil {
			log.Printf("job %s: %v", h.Job.ID, err) // the epilog tries again
		}
	}
	h.watch.Trap.SetCovered(false) // a caller can be sent on only once
	uncover(t)
	for h.isOnTop(t) {
		if unix.Unmount(rpc.Prefix, unix.MNT_DETACH) != nil {
			break // likewise
		}
	}
	h.watch.Trap.SetCovered(true)
	if t == nil {
		t = new(tenant)
	}
	h.watch.Retire(*h.job.Load(), t.connection, t.device)
}

// isOnTop reports whether the prefix shows one of this job's mounts. Those of a job for which it is suspended may hide them.
func (h *helper) isOnTop(t *tenant) bool {
	top := deviceAt(rpc.Prefix)
	return top == h.trapDevice || t != nil && top == t.device
}
