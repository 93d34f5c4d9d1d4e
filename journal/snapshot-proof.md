# Proving names, not only bytes

A forced stat proves that an inode is unchanged. It does not prove that the path led to that inode at the
instant, or that a miss is real. These are the holes found by thinking through each lasting answer, and
what closes them. Each has a test in `internal/storage`.

## The client remembers a name from before the instant

`mv a old; mv b a` just before a launch, on another machine. The root's client still maps `a` to the first
inode, whose change time is old, so the stat proves the wrong file. With the defence below switched off,
`TestClientsMemoryFromBeforeTheStartIsNotServed` reads `v1` where storage has `v2`.

| option | verdict |
|---|---|
| make FUSE look the name up again | only exclusive creates and renames do that, and we never write |
| wait out the client's cache at every start | adds 3 s or more to every launch |
| `RESOLVE_CACHED`, to learn whether a lookup reached the server | it also fails for unrelated reasons, so it proves nothing |
| compare with the listing's inode number, and wait only on a mismatch or with no listing | kept: free in the usual case |

The wait is 4 s from the directory's last change, on FUSE only. That is a guess at how long clients
remember, and the manual states it as a limit. Some FUSE file systems invent the numbers in listings, so a
mismatch that outlasts the wait counts only on a mount where two names have agreed.

## Absence is not evidence

An unmounted file system leaves an empty directory with an old change time, which would prove every file
missing. A server that loses its export can say `ENOENT` to everything. So:

- a miss needs a successful fresh stat of its directory, which must be the snapshot's inode;
- the reader remembers every mount that it has seen, and a vanished one is a passing failure;
- a path that no longer leads to its inode is `ESTALE` only if a directory on that inode's own volume shows
  a change. Any changed ancestor would not do: `/mnt` changing says nothing about an unmounted `/mnt/lustre`.

Passing failures carry storage's errno only as text, so that no caller can match it by accident.

## Directories that differ between roots

Node-local directories, pseudo file systems and automount points have other inode numbers on each machine.
Serving the true ones would make a second root reject the first root's entries. They get a fixed
placeholder entry. All local directories are passable, not just the ancestors of shared mounts, since sites
keep links such as `/opt/site/apps` to shared storage. A miss in one is `EACCES` unless it lies above a shared
mount: it might be the bare mount point of storage that this machine lacks.

Python 3.12 looks for `lib/python312.zip` in every ancestor of its own directory, so it reaches `/usr/lib`, and each node logged an error.
Commit 9bbf69e called that one name missing. That put an exception into the proof for the sake of a log line, so now the answer is
`EACCES` again, and only the report leaves it out.

## Whole seconds

Rounding the instant up to a second costs half a second on average, so it is done only where needed. A
path with a whole-second change time is not enough to go by, since system images are built that way. A local
inode with a birth time is taken to have nanoseconds. A wrong guess is safe, because a stamp with no fraction
is old only when its whole second is before the instant.

## Wrong guesses

- I first took a link count of 0 for "removed". A FUSE server that never fills it in would have had every
  file refused. It now counts only with a new change time.
- I took the attributes after an `O_PATH` open to be at least as new as some lookup. The top of a FUSE mount
  is never looked up, so it is statted afresh.
- A listing that failed halfway was started again, which is a second fetch under one grant. It now resumes
  on the same descriptor, or fails and is counted.

## A truncation is not atomic to `stat`

On an idle machine the racing-writer test began to fail, 9 times in 30 runs: a file that was being rewritten was
served empty. Linux sets the new size, frees the pages, and only then sets the change time, and `stat` takes no
lock. A stat in between proves an empty file. Now the root seeks for data first, which waits for the inode's
lock on a local file system, and tries again if its two stats show one change time and two sizes. The test then
ran for ten minutes without a failure.

## A lookup as the proof

Of `import`'s 14,850 operations, 2,800 were stats that followed a lookup with no read in between. If the lookup went
to the server, its own attributes are from after the instant, and the stat adds nothing. The table above dismissed
`RESOLVE_CACHED` because it fails for unrelated reasons. Reading `fuse_dentry_revalidate` and `fuse_permission` in
the kernel showed that on FUSE those reasons can be listed.

| option | verdict |
|---|---|
| after the instant plus the client's cache life, trust any attributes | the life is a guess on FUSE, and a wrong guess would be a wrong answer, where for names it is an error; also saves nothing for 4 s of a 7 s launch |
| `RESOLVE_CACHED` alone | fails too for a name that came with readdirplus, for expired attributes of the parent under `default_permissions`, and when a mount comes or goes |
| the thread slept in the lookup, alone | Go's scheduler puts threads to sleep too |
| both, on mounts without those two features | built (35aed31), and then removed: 12,070 operations for `import`, and 131,300 for 134,950 on full `stack` |
| the same on NFS | unsound: its lookup can sleep to revalidate the parent, and then use the child's cached attributes |

Nothing tells a user whether a mount does readdirplus. So the root looks up the first name of its first listings: if
that needs no sleep, the listing brought it. Three agreeing trials decide, and cost at most a stat each.

An empty file keeps its stat. It is what a truncation in progress looks like, and it has no chunk whose proof would
catch that. `TestAttributesThatTheClientCachedBeforeTheStartAreNotServed` warms the client, changes the file and
launches, on mounts that remember for an hour and with each of the two features.

The trials made `TestDirectorySwappedByRenameIsCaught` fail, by serving the old, right file where it expects `ESTALE`. A trial
had left the old directory's name in the client's cache before the swap. Tests on the stand-in now start with the
trials settled, which also puts all of them through the shorter proof.

**It was not a proof.** An independent check warmed the client with 1,500 source files, changed them on the server and
launched. In 4 of 13 launches one file was served with its old size and time, so Python would have run a stale `.pyc`.
`RESOLVE_CACHED` failed by chance for 59 to 140 cached names a launch, since any mount anywhere on the machine upsets
it, and the thread also happened to sleep in 4 of those 1,700 lookups. Two unlikely things together are only odds, and
the unit tests had too few files to meet them. With the shortcut off, 16 launches gave no stale file.

Asking twelve times over would have lengthened the odds and kept the 2,800 operations. It was not taken: the
gain exists only on FUSE storage, which centres rarely run, and the loss is a silent wrong answer. Every entry is
proved by a forced stat again.
