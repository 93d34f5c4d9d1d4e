# On mergerfs, removing an empty copy of one directory from one disk makes its unchanged neighbours give ESTALE
Case: `union-tidied-directory-fails-neighbours`. Group: `later`. Status: refused.

It began with 9980534c.

**Found by** an independent tester (a model).

**Kind.** A regression: a right job fails, loudly. Narrow. **Promise.** C3.

**Trigger.** `data/images` lies on two disks, and is empty on the first. The job has read from it, and writes output in `data` and its parent. Then `rmdir --ignore-fail-on-non-empty data/*/` runs through the pool, or the pool's mover runs `find DISK1 -empty -delete` (MOVER=1).

**How it shows.** `data/labels/...` gives `ESTALE`, "data was changed, moved or removed". 4 of 4 each way; 8ddf5a4e and the control are right 4 of 4.

**Cause.** The pool now shows the second disk's change time for the witness, which is old and different. So "no change can have given it" is untrue of a union, and `leadsElsewhere` condemns all of `data`.

**A fix to try.** On `fuse.mergerfs` itself, remember the witness's branch (`user.mergerfs.fullpath`), and drop a witness whose branch has changed.

**Refused.** mergerfs is no longer served: see [the table of file systems](../file-system-table.md). The script was refused before any rank ran (one run), and `TestMergerfsIsRefusedBeforeAnyRankRunsOrElseLoudly` takes its place.
