// Package ledger elects the job's root and counts its fetches from storage.
//
// It is a replicated log in the manner of Raft, in which every node of the job is a
// voter. So any majority can carry on, and there is no membership to change. The leader
// is the root. It asks for a [Ledger.Grant] before each fetch, and publishes each
// answer that no later root may give differently. Both wait until they are committed.
//
// [Core] makes every decision, and has no clock, goroutine or I/O. [Ledger] gives it a
// clock and a lock. Each event ends in Core.step, so start reading there.
//
//	grant.go      what the root calls; reserve.go logs grants ahead of their use
//	leader.go     replicating and committing; settle.go refunds a former leader's grants
//	election.go   timeouts, pre-votes and votes; view.go names the leader and its standbys
//	relay.go      passing a round (round.go) down the tree (tree.go), and its tally up
//	recovery.go   becoming a voter
//	log.go        the log of entries (entry.go) in a Region; index.go adds them up
//
// # How it differs from Raft
//
//   - A term names its one candidate, like a ballot in Paxos, so no vote need be recorded.
//   - A leader cannot talk to thousands of nodes. It sends a round (a pre-vote, a vote or
//     an append) down a fixed tree, and each relay adds up the replies from below. If a relay
//     is silent, one of its children stands in for it.
//   - An election needs more than half of the nodes, but a commit only half.
//   - An idle leader sends no heartbeats. The first node that needs it finds that it is lost.
//   - Nothing is written to disk. Term and log are in a [Region], which outlives a process
//     but not a reboot. A node that may have lost it, or finds it damaged, is no voter: it relays and
//     catches up, but counts towards no quorum. If too few voters are left, fetching stops for good.
//
// # Why it is safe
//
// Promises 2 and 4 follow from one property: every leader's log has each entry that
// was committed in an earlier term.
//
//  1. A tally counts no node twice, since a part of the tree is counted either through
//     one relay or through the smaller parts that it splits into: see cover.
//  2. So the voters that elect a leader, and those that commit an entry, have a node in
//     common. If it voted first, it refused the entry. If it took the entry first, it
//     refused any candidate without it. As in Raft, a leader counts replicas only for a
//     mark of its own term.
//  3. That needs the node to remember. One that has forgotten votes again only once
//     it holds a committed entry with the token of its present process. The entry was
//     logged after its restart, and was committed without it. So no candidate that it
//     voted for before can still win: that would need a voter who has the entry, which the
//     candidate lacks. And the log up to there has all that it acknowledged before, and
//     that can still be committed.
//  4. Nodes that cannot tell a first start from a reboot become voters in the same way,
//     or all at once by a roll call: see callRoll. That fails only if every node that
//     has heard of the ledger has forgotten it, most have no sign of having run, and
//     Config.Claim has no trace of it either.
//
// search_test.go checks this for small jobs, by trying the orders of events within its bounds.
package ledger
