// Package ledger elects the job's root and counts its fetches from storage.
//
// It is a replicated log in the manner of Raft and Paxos, in which every node of
// the job is a voter. So any majority of the nodes can carry on, there is no
// membership to change, and bootstrap is just the first election. The leader is
// the root. It asks for a [Ledger.Grant] before each fetch, and publishes each
// answer that no later root may give differently.
//
// # Rounds
//
// A leader or candidate cannot talk to thousands of nodes itself. It sends a
// round down a fixed tree, and each relay sums up the replies from below. A
// relay takes over the children of a child that is silent. Pre-votes, votes and
// log entries all travel this way.
//
// # Quorums
//
// An election needs more than half of the nodes, and a commit at least half, so
// the two always overlap.
//
// A round for each fetch would wake the whole job thousands of times a second.
// So an item's first grant takes a fast path, and needs only the members: the
// leader and two other nodes, which the log names. So a candidate that has a
// member's vote has every grant. If all three members are lost, the winner
// cannot know which first grants it lacks, nor whether they are still being made
// behind a partition. It sets a floor: any item with no grant in the log may have
// had one. The former leader lifts the floor if it comes back, by reporting what
// it did grant. An idle leader closes the fast path, and then no loss sets a floor.
//
// # Failure detection
//
// A busy leader sends heartbeats to a few nodes, which campaign when those stop.
// An idle one only sends a round now and then. Its loss is found by the first node
// that needs it, or failing that, by a long timeout.
//
// # Recovery
//
// A node's term and log are in [Memory], which outlives its process. A node that
// has lost that has also forgotten its promises. It relays and catches up, but
// counts towards no quorum until the others have committed a new entry without it.
//
// If too few voters are left for that, the job waits until all its nodes answer,
// since no better log can then turn up, and goes on from the best one, under a
// floor. If no node has a log, the floor is the limit, and nothing is granted.
//
// # Parts
//
// [Core] makes every decision, and has no clock, goroutine or I/O. [Ledger] gives
// it a clock and a lock.
package ledger
