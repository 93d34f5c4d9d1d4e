package bench

import (
	"fmt"
	"time"

	"kestrel.example/treecache/internal/status"
	"kestrel.example/treecache/testbed/bench/usage"
	"kestrel.example/treecache/testbed/workload"
)

// topics names the steps of one launch on the board. They are listed in order,
// each with what it carries.
type topics int

// sink and trial come first in a floor. Machines leave the address of their sink. Then the
// collector posts each trial, and machines answer with what they received, by sender.
func (t topics) sink() string       { return fmt.Sprint(int(t), "-sink") }
func (t topics) trial(n int) string { return fmt.Sprint(int(t), "-trial", n) }

// open is an opening from the collector. Machines answer with a joining.
func (t topics) open() string { return fmt.Sprint(int(t), "-open") }

// run is a starting from the collector. Machines answer with a finishing. After
// the last run, the collector posts one more starting, which starts no ranks.
func (t topics) run(n int) string { return fmt.Sprint(int(t), "-run", n) }

// victim is a status.Node from the witness, which the collector passes on.
func (t topics) victim() string { return fmt.Sprint(int(t), "-victim") }

// status is a status.Job from the witness.
func (t topics) status() string { return fmt.Sprint(int(t), "-status") }

// close tells machines to stop their nodes. They answer with a leaving.
func (t topics) close() string { return fmt.Sprint(int(t), "-close") }

type opening struct {
	// StoragePort is the stand-in's port on the collector.
	StoragePort string
	// Stock is what was prepared there for the launch.
	Stock []stock
	// Failed says why the launch cannot take place.
	Failed string
}

type joining struct {
	// Stagers are the addresses of the machine's staging nodes.
	Stagers []string
	Failed  string
}

type starting struct {
	At time.Time
	// Hosts are the machines that joined.
	Hosts []string
	// Witness is a healthy machine, which asks treecache for the job's status.
	Witness string
	// Job is the job file, Archive the path on storage of the archive or image, and Stagers
	// all staging nodes. Only the first run has them.
	Job         []byte
	Archive     string
	ArchiveSize int64
	Stagers     []string
	// TaskFlags and Variables are what the tasks of an array are planned with.
	TaskFlags []string
	Variables []string
	Failed    string
}

type finishing struct {
	// Began is how long after the common start the machine began.
	Began time.Duration
	Nodes []NodeRun
	// Strike is set on the machine that a fault hit.
	Strike *Strike
}

type leaving struct {
	// Use is by slot, with the supervisor at supervisorSlot.
	Use      map[int]usage.Use
	Timeline usage.Timeline
	Failed   string
}

const supervisorSlot = -1

// A NodeRun is one node's part in one run. Times count from the common start.
type NodeRun struct {
	Host string `json:"host"`
	Node int    `json:"node"`
	Slot int    `json:"slot"`
	// Struck says that a fault hit the node itself.
	Struck bool            `json:"struck,omitempty"`
	Ready  time.Duration   `json:"ready_ns"`
	Ranks  []time.Duration `json:"ranks_done_ns"`
	workload.Result
	usage.Use
	// Status is treecache's account of the node, at the end of the launch.
	Status status.Node `json:"status,omitzero"`
}

// text returns err as it travels in a message.
func text(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}
