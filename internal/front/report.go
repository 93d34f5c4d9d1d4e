package front

import (
	"sync/atomic"

	"kestrel.example/treecache/internal/front/bypass"
	"kestrel.example/treecache/internal/front/client"
	"kestrel.example/treecache/internal/front/mount"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/job/legacy"
	"kestrel.example/treecache/internal/status"
	"kestrel.example/treecache/internal/storage"
)

// A report is what all of a node's fronts have seen.
type report struct {
	counters mount.Counters
	around   bypass.Sampler
	items    atomic.Pointer[client.Client]

	note    legacy.Note[status.Front]
	earlier status.Front
}

func inheritReport(local job.Local) *report {
	r := &report{note: legacy.Note[status.Front]{File: local.Legacy, Slot: legacy.FrontReport}}
	if earlier, saved := r.note.Load(); saved {
		r.earlier = earlier
		r.earlier.Takeovers++
	}
	r.around = bypass.Sampler{Prefix: local.Prefix(), Storage: storage.SharedDevices, Earlier: r.earlier.Bypassed, Found: r.bequeath}
	r.counters.Listed = r.bequeath
	r.counters.Inherit(r.earlier)
	return r
}

func (r *report) status() status.Front {
	s := r.earlier
	if items := r.items.Load(); items != nil {
		items.AddTo(&s)
	}
	r.counters.Report(&s)
	s.Bypassed = r.around.Trees()
	return s
}

// bequeath keeps the report for the next front.
func (r *report) bequeath() { r.note.Save(r.status) }
