// Package control is the protocol between a launcher and its hosts, once those run its program.
//
// Hosts send states, and the launcher sends orders. Both are whole, and the one with the higher Seq wins. So either may be
// repeated, skipped or fetched by another route, and there is no news to keep or replay.
//
// They travel as lines, on the streams by which the hosts were started. A [Tree] joins the hosts themselves. It reaches
// those whose streams are silent, and ends the cache when there is no launcher. Package verdict judges the states.
package control

import (
	"encoding/json"
	"slices"
	"strings"

	"kestrel.example/treecache/internal/job"
)

// A State is all that a host has to tell.
type State struct {
	Seq uint64
	// Barrier is the latest Orders.Barrier that it has heard, and WantsBarrier one that a run there waits for.
	Barrier, WantsBarrier uint64 `json:",omitempty"`

	// Used says that a process whose errors count may have read through the cache there, wrapped or not.
	Used bool `json:",omitempty"`
	// Occupied says that wrapped ranks are running, and HadRanks that any ever has.
	Occupied, HadRanks bool `json:",omitempty"`
	// Hosting has the runs that those ranks are in.
	Hosting []job.Runs `json:",omitempty"`
	// MountLost says that the prefix has stopped leading to the cache.
	MountLost bool `json:",omitempty"`
	// Failure is the first thing there that must fail the job.
	Failure string `json:",omitempty"`
	// Errors are the latest few that processes were about to get.
	Errors []Error `json:",omitempty"`

	// Running has the runs there that launch ranks, and Ending those of them whose command has ended.
	Running, Ending []job.RunID `json:",omitempty"`
	// Doubts counts how often storage has failed above a tree in place, while the host had had no rank.
	Doubts int `json:",omitempty"`
	// Signalled says that its agent has had SIGTERM, and so needs orders every second to believe that the launcher lives.
	Signalled bool `json:",omitempty"`
	// Deaf says that it has waited in vain for orders on its stream.
	Deaf bool `json:",omitempty"`
	// Ended says that its agent has cleaned up.
	Ended bool `json:",omitempty"`
}

// Hosts reports whether ranks of a run are running.
func (s State) Hosts(id job.RunID) bool {
	return slices.ContainsFunc(s.Hosting, func(runs job.Runs) bool { return slices.Contains(runs.IDs(), id) })
}

// A state travels in pieces of at most this size, each on a line. srun may put other hosts' output inside a line of over 1,024 bytes.
const pieceSize = 640

// Lines returns s as the launcher reads it. Mark begins each line.
func (s State) Lines(mark string) string {
	text, _ := json.Marshal(s) // never fails
	var lines strings.Builder
	for piece := range slices.Chunk(text, pieceSize) {
		lines.WriteString(mark + string(piece) + "\n")
	}
	return lines.String()
}

// Pieces has what has come so far of one host's state, on one stream.
type Pieces string

// Add takes a line of Lines, without its mark. It returns the state if that is now whole. One that was cut short is dropped.
func (p *Pieces) Add(piece string) (s State, whole bool) {
	if strings.HasPrefix(piece, `{"Seq"`) {
		*p = ""
	}
	*p += Pieces(piece)
	err := json.Unmarshal([]byte(*p), &s)
	return s, err == nil
}

// An Error waits for a Ruling on any of the Runs that its process is in.
type Error struct {
	// Since is the Seq of the first State that had it.
	Since uint64
	Runs  job.Runs
	Why   string
}

// A Presence is what a host has shown when it was last asked for its state.
type Presence int

const (
	// Unknown hosts have not been asked, or not in time.
	Unknown Presence = iota
	// Present hosts have answered.
	Present
	// Down hosts could not be reached. They may be only cut off.
	Down
	// Stalled hosts have taken the call, and have not answered. An agent that is paused still has its mount.
	Stalled
	// Gone hosts are up, and have no agent.
	Gone
	// Untried hosts may be up with no agent. The launcher could not start the shell that would have told.
	Untried
)
