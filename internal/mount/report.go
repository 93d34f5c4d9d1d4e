package mount

import (
	"os"
	"sync/atomic"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/job/restart"
	"kestrel.example/treecache/internal/mount/bypass"
	"kestrel.example/treecache/internal/mount/client"
	"kestrel.example/treecache/internal/mount/fuse"
	"kestrel.example/treecache/internal/status"
	"kestrel.example/treecache/internal/storage"
)

// A report is what all of a node's mount processes have seen.
type report struct {
	counters fuse.Counters
	around   bypass.Sampler
	items    atomic.Pointer[client.Client]

	note    restart.Note[status.Mount]
	earlier status.Mount
	// killedBefore is job.RAM's count as this process started.
	killedBefore int64
}

func inheritReport(local job.Local, killedBefore int64) *report {
	r := &report{note: restart.Note[status.Mount]{File: local.RestartState, Slot: restart.MountReport}, killedBefore: killedBefore}
	if earlier, saved := r.note.Load(); saved {
		r.earlier = earlier
		r.earlier.Takeovers++
	}
	r.around = bypass.Sampler{Prefix: local.Prefix(), Storage: storage.SharedDevices, Earlier: r.earlier.Bypassed, Found: r.bequeath}
	r.counters.Listed = r.bequeath
	r.counters.Inherit(r.earlier)
	return r
}

func (r *report) status() status.Mount {
	s := r.earlier
	if items := r.items.Load(); items != nil {
		items.AddTo(&s)
	}
	r.counters.Report(&s)
	s.Bypassed = r.around.Trees()
	_, killed := job.RAM(os.DirFS("/"))
	s.Killed += max(killed-r.killedBefore, 0)
	s.Memory = job.OwnRAM()
	return s
}

// bequeath keeps the report for the next mount process.
func (r *report) bequeath() { r.note.Save(r.status) }
