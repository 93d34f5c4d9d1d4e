// Package status describes a running job to people and programs.
package status

// Job is the state of all nodes.
type Job struct {
	Nodes []Node `json:"nodes"`
}

// Node is one node's state. Of a node that did not answer, only Node, Host, Ledger
// and Descendants are known.
type Node struct {
	Node int    `json:"node"`
	Host string `json:"host"`
	Up   bool   `json:"up"`
	// PID is the process that serves the node's peers.
	PID  int  `json:"pid"`
	Root bool `json:"root"`
	// Ledger says that the node is the root or one of its standbys.
	Ledger bool `json:"ledger"`
	// Descendants is counted in the tree where the node has most.
	Descendants int `json:"descendants"`

	Cache Cache `json:"cache,omitzero"`
	Mount Mount `json:"front,omitzero"`
	// Storage is set on nodes that are or were the root, or have read for it.
	Storage Storage `json:"storage,omitzero"`
}

// Cache counts the work of a node's cache process since it last started.
type Cache struct {
	// Term rises with each change of root.
	Term          uint64  `json:"term"`
	Connections   int     `json:"connections"`
	Capacity      int64   `json:"capacity_bytes"`
	Used          int64   `json:"used_bytes"`
	Messages      int64   `json:"received_messages"`
	ReceivedBytes int64   `json:"received_bytes"`
	SentBytes     int64   `json:"sent_bytes"`
	FromReplicas  int64   `json:"items_from_keepers"`
	Suspicions    int64   `json:"peers_given_up_on"`
	CPUSeconds    float64 `json:"cpu_seconds"`
	PeakMemory    int64   `json:"peak_memory_bytes" sum:"highest"`
	// RootLinkSeconds is how long other nodes have waited for this one's link, while it alone read storage.
	RootLinkSeconds float64 `json:"root_link_seconds"`
}

// Mount counts what a node's ranks asked for, past the kernel's own caches.
type Mount struct {
	// Requests counts FUSE requests of every kind, with those that fill the kernel's caches ahead of the ranks.
	Requests  int64 `json:"fuse_requests"`
	Lookups   int64 `json:"lookups"`
	Misses    int64 `json:"misses"`
	Listings  int64 `json:"listings"`
	Reads     int64 `json:"reads"`
	ReadBytes int64 `json:"read_bytes"`
	// Opened is 1 once a rank has opened a file, even one that had been read ahead for it.
	Opened int64 `json:"opened"`
	// Hits and Waits count items that were, and were not, in the cache when needed.
	Hits        int64   `json:"hits"`
	Waits       int64   `json:"waits"`
	WaitSeconds float64 `json:"wait_seconds"`
	// Reconnects counts the times that the cache process was lost.
	Reconnects int64 `json:"cache_restarts"`
	// Takeovers counts the times that the mount process was replaced.
	Takeovers int64 `json:"mount_restarts"`
	Errors    int64 `json:"errors"`
	// Uncounted is 1 if these counts could not be had, as while a process is being replaced.
	Uncounted int64 `json:"uncounted,omitempty"`
	// Killed counts the processes that the kernel has killed at the job's limit on RAM. Memory is what the mount process has of that, beside the cache.
	Killed int64 `json:"killed_for_memory" sum:"highest"`
	Memory int64 `json:"memory_bytes" sum:"highest"`
	// Failures holds the first few errors.
	Failures []Failure `json:"failures,omitempty"`
	// RefusedWrites counts the new files and directories that ranks were seen to try, and
	// Written holds the first few. A write to a file that exists is refused unseen.
	RefusedWrites int64    `json:"refused_writes"`
	Written       []string `json:"refused_paths,omitempty"`
	// Uncompiled counts the misses of Python's compiled modules.
	Uncompiled int64 `json:"pyc_misses"`
	// Bypassed holds what ranks were seen to read around the cache. Only node 0 looks.
	Bypassed []Tree `json:"bypassed,omitempty"`
}

// Used reports whether any process has opened a file or listed a directory.
func (f Mount) Used() bool { return f.Opened+f.Reads+f.Listings > 0 }

// A Tree is a directory on storage, with the number and size of the files that were seen to be read below it.
type Tree struct {
	Dir   string `json:"dir"`
	Files int    `json:"files"`
	Bytes int64  `json:"bytes"`
	// HasCode says that a program or library was run from it.
	HasCode bool `json:"has_code"`
}

// A Failure is an error that a rank was given, other than a plain miss.
type Failure struct {
	Path   string `json:"path"`
	Reason string `json:"reason"`
	// Changed says that the error was ESTALE: storage had changed since the job's start.
	Changed bool `json:"changed,omitempty"`
}

// Storage counts what reached shared storage.
type Storage struct {
	// Calls counts the system calls that may each cost storage an operation.
	Calls     int64 `json:"calls"`
	Bytes     int64 `json:"bytes"`
	Fetches   int64 `json:"fetches"`
	Refetches int64 `json:"refetches"`
	Queued    int   `json:"queued"`
	// Remembered counts the fetches that an earlier launch's memory answered, once validated.
	Remembered int64 `json:"remembered"`
	// Prefetched counts items fetched before any rank waited for them.
	Prefetched int64 `json:"prefetched"`
	// PreloadFound and PreloadDone are the preload's progress, in bytes.
	PreloadFound int64 `json:"preload_found_bytes" sum:"highest"`
	PreloadDone  int64 `json:"preload_done_bytes" sum:"highest"`
	// Holding is 1 while the root holds ranks at the job's start.
	Holding int64 `json:"holding" sum:"highest"`
}
