// Package storage reads shared storage as it was at the snapshot's instant T.
//
// Storage keeps no old versions, so a [Reader] reads what is there now, after
// T and past the client's cache, and then validates with a forced stat that it has
// not changed since before T. What it cannot validate is refused with ESTALE.
//
// The validation runs down the tree. The caller passes in the snapshot's entry of a
// directory, and the Reader checks that its descriptor is that very inode. A
// name then led to the same inode at T if the directory's listing says so, or
// the directory is unchanged, or the inode is: rename and link stamp it too.
//
// A [Planner] reads the directories around a job as the snapshot is taken, since
// the job will change them. Every Reader is given those pins, and serves them.
//
// A refusal lasts for the whole job, so each needs evidence from storage that
// works. Everything else is a passing failure, which is retried for a while
// and then returned as an error that is not an [item.Refusal].
//
// A call that storage never answers blocks its caller, as any POSIX call does.
package storage
