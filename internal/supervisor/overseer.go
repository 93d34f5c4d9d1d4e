package supervisor

import (
	"encoding/json"
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/mount/guard"
	"kestrel.example/treecache/internal/supervisor/proc"
)

// An Overseer stands for commands elsewhere, whose exit status tells of this machine's errors. See guard.Oversight.
type Overseer interface {
	// Blame tells of an error in a process of runs. What it returns waits so long to learn that a command will fail for it.
	Blame(runs job.Runs, why error) (isReported func(patience time.Duration) bool)
	// Hosting is told when the machine gets its first rank of runs, and when its last has ended.
	Hosting(runs job.Runs, is bool)
	// Used is told that a process whose errors count has used a mount.
	Used()
	// Doubt is told that storage fails on this machine, which has had no rank. It reports whether
	// machines with ranks will be asked, by Host.AskStorage.
	Doubt() bool
}

// oversight is the mount process's side of an Overseer.
func (in Inheritance) oversight() *guard.Oversight {
	if in.users == nil {
		return nil
	}
	return &guard.Oversight{
		Users: guard.Users{File: in.users},
		Used:  func() { in.tell(wasUsed, "") },
		Ask: func(h guard.Harm) {
			text, _ := json.Marshal(h) // never fails
			in.tell(wouldHarm, string(text))
		},
	}
}

// WasUsed reports whether a process whose errors count may have used a mount. It is exact, where Overseer.Used may lag or be lost.
func (h *Host) WasUsed() bool { return h.users.File != nil && !proc.Pending(h.users.File) }

// rule answers the detail of wouldHarm.
func (n *Node) rule(detail string) {
	var h guard.Harm
	_ = json.Unmarshal([]byte(detail), &h) // the mount process has written it
	isReported := n.host.verdict.overseer.Blame(h.Runs, jobFailure(n.Node, errors.New(h.Why)))
	go func() { n.mountHolder.Rule(guard.Ruling{ID: h.ID, Reported: isReported(guard.LongestRuling)}) }()
}

// failJob is for a failure that any of n's ranks may have met. Those that no command will fail for do not go on.
// Found are the runs of further processes that may have met it, such as ranks that nothing has wrapped.
func (n *Node) failJob(why error, found ...job.Runs) {
	const patience = 2 * time.Second // calls on a lost mount wait meanwhile
	n.noteFailure(why)
	v := &n.host.verdict
	if v.overseer == nil {
		return
	}
	ranks := n.exposedRanks()
	if len(ranks) == 0 {
		ranks[""] = nil
	}
	for _, runs := range found {
		if _, isWrapped := ranks[runs]; !isWrapped && runs != "" {
			ranks[runs] = nil
		}
	}
	rulings := map[job.Runs]func(time.Duration) bool{}
	for runs := range ranks {
		rulings[runs] = v.overseer.Blame(runs, jobFailure(n.Node, why))
	}
	end := time.Now().Add(patience)
	for runs, isReported := range rulings {
		if !isReported(time.Until(end)) {
			attachmentOf(n.Spec).halt(ranks[runs], jobFailure(n.Node, why))
		}
	}
}

func (siteMount) halt(_ []*os.File, why error) { endJob(why) }

func (ownMount) halt(ranks []*os.File, _ error) {
	for _, rank := range ranks {
		if raw, err := rank.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { _ = unix.PidfdSendSignal(int(fd), unix.SIGKILL, nil, 0) }) // it may have ended
		}
	}
}

// host counts a rank among those of runs, or with none no longer. The caller holds v.mu.
func (v *verdict) host(rank *os.File, runs job.Runs) {
	if was, ok := v.runsOf[rank]; ok {
		delete(v.runsOf, rank)
		if v.hosted[was]--; v.hosted[was] == 0 {
			delete(v.hosted, was)
			v.overseer.Hosting(was, false)
		}
	}
	if runs != "" && v.overseer != nil {
		v.runsOf[rank] = runs
		if v.hosted[runs]++; v.hosted[runs] == 1 {
			v.overseer.Hosting(runs, true)
		}
	}
}
