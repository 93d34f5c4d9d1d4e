// Package topology computes a job's trees from its node list.
package topology

// A Node is a node's number in the job.
type Node int32

// None is no node.
const None Node = -1
