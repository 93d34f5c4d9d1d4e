# `git describe --dirty` fails under the prefix in a fresh clone with LFS
Case: `git-fails-in-fresh-lfs-clone`. Status: limit.

It is the rest of [`git-takes-files-for-changed`](git-takes-files-for-changed.md). With real Git LFS it showed in 5 of 5 clones. Git fails aloud, but a script may ignore that.

**Cause.** Git distrusts an index that is no newer than a file, and runs the file's filter. That of Git LFS writes in `.git`. One `git status` on storage ends it.

**Why it stays.** Every answer of the cache's is true, and promise 5 refuses the write. The same clone failed in the same way on a read-only bind mount, with no cache.

| tried, by hand | result |
|---|---|
| `core.checkStat=minimal` | It still failed. |
| `lfs.storage` in a writable directory | It worked, but the filter copied the large file there, as each rank would. As a variable it would also divert the objects of a commit in any live repository, and a launch with no flag may rewrite no variable. |

A later time for the index would be an invented answer, and could hide a real change. No launch can be refused for this, since nothing shows that a program will run git.

An independent tester (a model) agrees that this is a limit, by running the script, which showed it, and by reasoning about the proof.
