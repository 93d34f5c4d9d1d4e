package record

import (
	"fmt"
	"maps"
	"slices"

	"kestrel.example/treecache/testbed/fault/world"
)

// A Kind is a kind of fault.
type Kind string

// The kinds of fault.
const (
	KillCache        Kind = "kill-cache"
	StopCache        Kind = "stop-cache"
	KillMountProcess Kind = "kill-front"
	StopMountProcess Kind = "stop-front"
	// HangMountProcess freezes a mount process for good.
	HangMountProcess Kind = "hang-front"
	// StopNode stops a supervisor and its mount processes.
	StopNode      Kind = "stop-node"
	KillNamespace Kind = "kill-namespace"
	StopNamespace Kind = "stop-namespace"
	Pause         Kind = "pause"
	Crash         Kind = "crash"
	PowerLoss     Kind = "power-loss"
	// Wipe restarts every node with an empty disk, after which a job may be over.
	Wipe      Kind = "wipe"
	FillDisk  Kind = "fill-disk"
	BadDisk   Kind = "bad-disk"
	StallDisk Kind = "stall-disk"
	MountHang Kind = "mount-hang"
	MountFail Kind = "mount-fail"
	// ReadsHang and ReadsFail strike one machine's reads of content, on a mount that answers all else.
	ReadsHang Kind = "reads-hang"
	ReadsFail Kind = "reads-fail"
	// StarveCache lets a machine's cache processes run for only a tenth of the time.
	StarveCache Kind = "starve-cache"
	// HarmMemory damages, replaces or removes what earlier launches have remembered.
	HarmMemory Kind = "harm-memory"

	Cut       Kind = "cut"
	CutIn     Kind = "cut-in"
	CutOut    Kind = "cut-out"
	Firewall  Kind = "firewall"
	Partition Kind = "partition"
	SlowLink  Kind = "slow-link"
	LoseLarge Kind = "lose-large"
	// DeadLink parts two machines, each of which reaches all others.
	DeadLink Kind = "dead-link"

	// StorageLag has storage keep every read of content waiting, for less than a rank may.
	StorageLag   Kind = "storage-lag"
	StorageStall Kind = "storage-stall"
	StorageFail  Kind = "storage-fail"
	StorageAway  Kind = "storage-away"

	Rewrite = Kind(world.Rewrite)
	Delete  = Kind(world.Delete)
	Create  = Kind(world.Create)
	Swap    = Kind(world.Swap)
)

// A Harm is what a fault may rightly do to ranks.
type Harm int

// The harms.
const (
	// Harmless faults may cause no error anywhere.
	Harmless Harm = iota
	// Unhealthy faults may cause errors on the event's nodes.
	Unhealthy
	// Outage faults may cause errors on every node.
	Outage
	// Change faults may cause ESTALE on the event's path.
	Change
)

var harms = map[Kind]Harm{
	KillCache: Harmless, StopCache: Harmless, StopMountProcess: Harmless, FillDisk: Harmless, SlowLink: Harmless,
	MountHang: Harmless, MountFail: Harmless, StopNode: Harmless, StopNamespace: Harmless, StallDisk: Harmless, BadDisk: Harmless,
	HarmMemory: Harmless, ReadsHang: Harmless, ReadsFail: Harmless, DeadLink: Harmless, StarveCache: Harmless, StorageLag: Harmless,
	KillMountProcess: Harmless, HangMountProcess: Harmless,
	KillNamespace: Unhealthy, Pause: Unhealthy, Crash: Unhealthy, PowerLoss: Unhealthy,
	Cut: Unhealthy, CutIn: Unhealthy, CutOut: Unhealthy, Firewall: Unhealthy, Partition: Unhealthy, LoseLarge: Unhealthy,
	StorageStall: Outage, StorageFail: Outage, StorageAway: Outage, Wipe: Outage,
	Rewrite: Change, Delete: Change, Create: Change, Swap: Change,
}

// Harm returns what faults of this kind may do.
func (k Kind) Harm() Harm { return harms[k] }

// Check returns an error if k is not a kind of fault.
func (k Kind) Check() error {
	if _, ok := harms[k]; !ok {
		return fmt.Errorf("unknown fault %q: use one of %v", k, slices.Sorted(maps.Keys(harms)))
	}
	return nil
}

// An Event is one injected fault.
type Event struct {
	Kind Kind `json:"kind"`
	// Nodes are those that were hit. Of a partition, they are the side that is cut off.
	Nodes []int `json:"nodes,omitempty"`
	// Path is what changed on storage.
	Path  string `json:"path,omitempty"`
	Start Time   `json:"start"`
	// End is when the fault was undone, or 0 if it never was.
	End Time `json:"end,omitempty"`
	// Note is for people.
	Note string `json:"note,omitempty"`
}

// ReadTimeline reads a file of events.
func ReadTimeline(path string) (events []Event, err error) {
	err = eachLine(path, func(line []byte) error {
		var e Event
		if err := decode(line, &e); err != nil {
			return err
		}
		if e.Start <= 0 || e.End != 0 && e.End < e.Start {
			return fmt.Errorf("a fault cannot last from %f to %f", e.Start, e.End)
		}
		events = append(events, e)
		return e.Kind.Check()
	})
	return events, err
}
