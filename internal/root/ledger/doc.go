// Package ledger chooses the job's root and counts its fetches from storage.
//
// A council of five to nine nodes, on different machines where there are enough,
// replicates the ledger with Raft. Its leader is the root. The root asks for a
// [Council.Grant] just before each fetch, and the ledger grants an item three
// times at most, so a paused or cut-off former root can fetch only what was
// counted already. The ledger also holds published values: answers that no
// later root may give differently.
//
// # Parts
//
// [Council] is the only part with a clock or a lock. It feeds events to a core,
// which makes every decision, and which the tests run on a virtual clock,
// network and disk. Every node has a core. A core has
//
//   - a founding, while it is a founder that knows of no council;
//   - a seat, while it takes part in Raft, with a store on disk and the book,
//     which is the ledger itself;
//   - a reign, while it is the root.
//
// With none of them it is dormant: it has no timer, and only answers hellos.
//
// # Identity
//
// Raft is safe only if a voter forgets nothing. Nothing here is synced, so the
// disk is trusted only under the same [Config.Incarnation], and only if it is
// whole. Otherwise the node draws a new identity, and answers mail for the old
// one by saying that it is gone. A seat reserves space for its log, so a disk
// that fills up costs it nothing for a long while. One that cannot write deletes
// its file and goes on in memory until it can. If it cannot delete either, it
// drops its identity before it acknowledges anything.
//
// # Founding
//
// Founders greet each other and a few witnesses. One that has heard from a
// majority of founders, all free, draws up a charter of their identities, with
// a vacancy for each absent founder, and stands for election under it. An
// identity has one vote a term whatever the charter, and is bound to the first
// charter whose log it accepts. Every charter has a place for every founder, so
// only one can gather a majority. Node 0 stands at once if all founders and
// most witnesses have answered. Otherwise founders take turns, after half a
// second in which any [News] of an earlier council stops them for good.
//
// Nothing can stop a majority of founders that have all lost their disks and
// reach nobody who knows better. When two such councils meet, the one with the
// older news dissolves.
//
// # Members
//
// The root removes a member that has been silent for two seconds, and invites
// nodes in widening rounds, the removed one first. A recruit is a learner until
// it has caught up. The number of voters is kept odd, so a job of two nodes has
// one voter and one learner. Seats move to less crowded machines when those
// answer. A member leaves when it hears news that does not list it.
//
// # Revival
//
// If most voters come back as somebody else, the first survivor starts a new
// council with its own book, in which every item counts as fetched at least once.
// That is safe because a second or third grant waits until every possible survivor
// holds an intent, which only a revival counts. Members that are merely silent are
// never written off in this way, since they may be a council still.
//
// # The book
//
// The book is the row of committed entries, with an index in memory. It only
// grows, and is the same on all members. So a Raft snapshot is just a length,
// and a member that is behind pulls the bytes that it lacks, in pieces, from
// whoever leads. Values stay in the file, and the log is cut every megabyte.
package ledger
