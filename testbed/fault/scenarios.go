package fault

import (
	"time"

	"kestrel.example/treecache/testbed/fault/probe"
	"kestrel.example/treecache/testbed/fault/rig"
	"kestrel.example/treecache/testbed/fault/world"
)

const mib = 1 << 20

// Scenarios are jobs that each put one hard case to the product, by name.
func Scenarios() map[string]Job {
	return map[string]Job{
		"read-once-then-epochs": reading(probe.Epochs, 8, 128*mib, world.Spec{Seconds: 12, Bytes: 250e6, OneInput: 1500e6}),
		"shuffled-records":      reading(probe.Records, 4, 128*mib, world.Spec{Seconds: 1, Bytes: mib, OneInput: 1e9}),
		"touched-library":       reading(probe.Touch, 1, 256*mib, world.Spec{Seconds: 1, Bytes: mib, OneInput: 600e6}),
		"scattered-readers":     scattered(256*mib, 800*mib),
		"scattered-overfull":    scattered(64*mib, 3200*mib),

		"equal-links":        equalLinks(),
		"nearly-full":        nearlyFull(probe.Frontier, 8, 32*mib),
		"nearly-full-epochs": nearlyFull(probe.Epochs, 8, 32*mib),

		"healed-cuts":  halfFull(healedCuts()),
		"healed-split": halfFull(held("split", rig.Tmpfs)),

		"bad-root-disk":   held("bad-root-disk", rig.Ext4),
		"mount-hang":      held("mount-hang", rig.Tmpfs),
		"mount-fail":      held("mount-fail", rig.Tmpfs),
		"fail-in-stall":   held("fail-in-stall", rig.Tmpfs),
		"lossy-root":      givesWay(held("lossy-root", rig.Tmpfs)),
		"slow-root":       givesWay(held("slow-root", rig.Tmpfs)),
		"reads-hang":      givesWay(held("reads-hang", rig.Tmpfs)),
		"reads-fail":      givesWay(held("reads-fail", rig.Tmpfs)),
		"starved-root":    brief("starved-root", GivesWay),
		"lagging-storage": brief("storage-lag", Stays),
		"dead-link":       held("dead-link", rig.Tmpfs),
		"stall-overlay":   held("stall-root", rig.Overlay),
		"stall-queue":     held("jam-root", rig.Ext4),
		"stall-members":   held("stall-members", rig.Ext4),
		"stall-interior":  held("stall-interior", rig.Ext4),
		"lose-minority":   held("minority", rig.Tmpfs),
		"cut-minority":    held("cut-minority", rig.Tmpfs),
		"all-members":     held("all-members", rig.Ext4),
		"majority":        held("majority", rig.Tmpfs),
		"reboot-members":  rebootedMembers(),
		"reboot-one":      rebootedOne(),
		"tiny-caches":     tinyCaches(),
		"tiny-threads":    threaded(tinyCaches()),
		"forget-most":     held("forget-most", rig.Tmpfs),
		"moving-cut":      movingCut(),
		"struck-shards":   struckShards(),
		"wipe":            held("wipe", rig.Tmpfs),
		"hang-front":      crowded(held("hang-front", rig.Tmpfs)),
		"kill-fronts":     killedMountProcesses(),
		"saved-fronts":    savedInPlace(killedMountProcesses()),
		"stop-node":       held("stop-node", rig.Tmpfs),
		"storage-fail":    crowded(held("storage-fail", rig.Tmpfs)),
		"storage-stall":   crowded(held("storage-stall", rig.Tmpfs)),
		"saved-stall":     savedInPlace(held("stall-interior", rig.Ext4)),
		"saved-thrice":    savedInPlace(lostCaches()),
		"saved-faults":    savedInPlace(mixed(rig.Overlay)),
		"crawling-root":   givesWay(crowded(held("slow-root", rig.Tmpfs))),
		"preload":         preloaded(),
		"remembered":      remembered(),
	}
}

// reading is a job with no fault, whose files do not fit its caches.
func reading(pattern probe.Pattern, nodes int, cache int64, files world.Spec) Job {
	return Job{
		Config: rig.Config{Nodes: nodes, CacheSize: cache}, World: files, Overfull: true,
		Only: []string{"none"}, Ops: 2000, Rank: probe.Config{Pattern: pattern, Threads: 2},
	}
}

// nearlyFull is a job with no fault whose files take 60% of its caches, so none may be fetched twice.
func nearlyFull(pattern probe.Pattern, nodes int, cache int64) Job {
	j := reading(pattern, nodes, cache, world.Spec{Seconds: 10, Bytes: int64(nodes) * cache * 60 / 100})
	j.Overfull, j.Rank.Rest = false, time.Millisecond
	return j
}

// equalLinks keeps the root's link full for ten seconds, though it is no slower than the others.
func equalLinks() Job {
	j := reading(probe.Records, 8, 128*mib, world.Spec{Seconds: 1, Bytes: mib, OneInput: 32 * mib})
	j.Overfull, j.Megabits, j.Root = false, 24, Stays
	return j
}

// brief has time for one or two faults of 7 s.
func brief(fault string, root Fate) Job {
	j := held("", rig.Tmpfs)
	j.Nodes, j.World.Seconds, j.World.Bytes = 5, 20, 24*mib
	j.Only, j.Hold, j.Root = []string{fault}, 7*time.Second, root
	return j
}

func givesWay(j Job) Job {
	j.Root = GivesWay
	return j
}

// scattered has 800 readers, who need 20 s of storage's time at one operation each.
func scattered(cache, input int64) Job {
	j := reading(probe.Scatter, 8, cache, world.Spec{Seconds: 1, Bytes: mib, OneInput: input})
	j.Ops, j.Rank.Threads, j.PlanFlags = 40, 100, []string{"--path", rig.Storage + "/input", "--ranks=100"}
	return j
}

// held is a job whose only fault outlasts the deadline.
func held(fault string, disk rig.Disk) Job {
	return Job{
		Config: rig.Config{Nodes: 8, CacheSize: 32 * mib, Disk: disk}, World: world.Spec{Seconds: 40, Bytes: 64 * mib},
		Long: fault, Only: []string{"none"}, Rank: probe.Config{Threads: 2, Rest: 40 * time.Millisecond},
	}
}

// killedMountProcesses kills one every two seconds, under busy ranks.
func killedMountProcesses() Job {
	j := held("", rig.Tmpfs)
	j.Only, j.Rank.Threads, j.Rank.Rest = []string{"kill-front"}, 8, 10*time.Millisecond
	return j
}

// healedCuts has time for eight cuts of 7 s.
func healedCuts() Job {
	j := held("", rig.Tmpfs)
	j.World.Seconds, j.Only, j.Hold = 80, []string{"partition"}, 7*time.Second
	return j
}

// rebootedMembers loses the root and its standbys, with all that they held, every 13 s for a minute.
// Its caches are so full that files are then fetched again.
func rebootedMembers() Job {
	j := held("", rig.Tmpfs)
	j.Nodes, j.World.Seconds, j.Only = 10, 65, []string{"reboot-members"}
	j.CacheSize, j.World.Bytes, j.Rank.Rest = 24*mib, 96*mib, 10*time.Millisecond
	return j
}

// rebootedOne loses all that one node holds, again and again, while the files fit only once.
func rebootedOne() Job {
	j := nearlyFull(probe.Epochs, 8, 32*mib)
	j.World.Seconds, j.World.Bytes, j.Only = 45, 8*32*mib*59/100, []string{"reboot-one"}
	return j
}

// tinyCaches kills and pauses roots while the smallest caches fetch files again from slow storage.
// Calls then wait several times over, and must still end in time.
func tinyCaches() Job {
	j := held("", rig.Tmpfs)
	j.Nodes, j.CacheSize, j.World.Bytes, j.Overfull, j.Starved = 9, 8*mib, 96*mib, true, true
	j.Only, j.Hold, j.Ops = []string{"roots", "pause", "stop-cache"}, 6*time.Second, 250
	j.Rank.Threads, j.Rank.Rest = 32, 10*time.Millisecond
	// A page fault that waits can hold its process's mmap lock, and other threads would count that wait as theirs.
	j.Rank.Parts = j.Rank.Threads
	return j
}

// threaded has each node's readers be threads of one process, which share its mmap lock.
func threaded(j Job) Job {
	j.Rank.Parts = 0
	return j
}

// movingCut pipes its job, so that only the other nodes can tell that one has run before.
func movingCut() Job {
	j := held("moving-cut", rig.Tmpfs)
	j.Nodes, j.Piped = 5, true
	return j
}

// struckShards has ranks read a named input in shards, for half a minute, while its replicas fail.
func struckShards() Job {
	j := reading(probe.Records, 12, 64*mib, world.Spec{Seconds: 30, Bytes: mib, OneInput: 300 * mib})
	j.Overfull, j.Only = false, []string{"crash", "pause", "cut", "slow-link", "kill-cache"}
	j.Ops, j.Rank.Rest, j.PlanFlags = 300, 250*time.Millisecond, []string{"--path", rig.Storage + "/input", "--ranks=100"}
	return j
}

// lostCaches has nodes start on the last fetch of all that they need.
func lostCaches() Job {
	j := held("lose-caches", rig.Tmpfs)
	j.Nodes, j.World.Seconds, j.World.Bytes = 3, 20, 16*mib
	return j
}

// halfFull gives a job files of half the size of all its caches.
func halfFull(j Job) Job {
	j.CacheSize = 64 * mib
	j.World.Bytes, j.Rank.Rest = int64(j.Nodes)*j.CacheSize/2, 10*time.Millisecond
	return j
}

// crowded gives a job so many threads that an outage meets every kind of call.
func crowded(j Job) Job {
	j.Rank.Threads, j.Rank.Rest, j.Rank.Signals = 64, 500*time.Millisecond, true
	return j
}

func preloaded() Job {
	j := reading(probe.Records, 8, 128*mib, world.Spec{Seconds: 1, Bytes: mib, OneInput: 256 * mib})
	j.Ops, j.Preloaded = 40, true
	return j
}

// mixed is a short job with all kinds of fault.
func mixed(disk rig.Disk) Job {
	j := held("", disk)
	j.World.Seconds, j.Only = 25, nil
	return j
}

func remembered() Job {
	j := mixed(rig.Tmpfs)
	j.Remembered = true
	return j
}

func savedInPlace(j Job) Job {
	j.Saved, j.InPlace = true, true
	return j
}
