# `run` takes the cache away under a child that a rank has left running

Case: `clients4-child-loses-cache`. Section: 6. Status: open.

**Found by** an independent tester (a model) of the clients.

**How it showed.** The child took an installed package or its input for missing, or died of SIGBUS, and the job exited 0.

**Cause.** At its end `run` asks only about the wrapped processes themselves.

**Fix.** None. Wait for the child, or start it as a step of its own.

**Tried and wrong.** A host's answer to the last poll also told of processes that had its prefix from a rank, and the cache stayed for them. That mended this case, and was undone.
Any watchdog's `sleep` then [kept a whole cache](launch4-lingering-caches-pile-up.md), and a daemon [held the job's nodes](launch4-child-holds-job.md).
It also missed a child that was still in `exec` of a cached program (`launch4-starting-child-loses-cache`), whose environment Linux shows as empty.

**Why it is a limit.** When the command ends, a child that will read the cache later and a watchdog's `sleep` that never will look the same: both are alive, have the prefix in their variables, and have nothing open.
The cache can stay for both, which was built and undone, or the job can fail for both, which fails right jobs, or it can end. Once it has ended nothing of ours is left to see the child's next call. No command shows beforehand that it leaves a child.

**With `/treecache`** the name outlives the cache, so a cache that stays costs one at most and ends with the job. There the script is right, and with no installation it still shows (one run each).

An independent tester (a model) ran the script, which showed the bug, and agrees by reasoning that this is a limit.

**Later.** The two do not always look the same. When a host counts its ranks at the end, it now adds each descendant whose command line names the prefix, or that has a file, a mapping or its directory in the cache, unless it is a `sleep`.
The cache stays for those, and `stop` fails under them. Both earlier forms of the script are then right: `TestTheCacheStaysForARanksChildOnlyIfThatShowsAUseOfIt`.
That costs each host one look through `/proc`. A child that has the prefix only in its variables still loses the cache, and the script now has that form.
To leave the prefix's looping symlinks for it was not built: `os.path.exists` and `import` take `ELOOP` for a missing file too.
