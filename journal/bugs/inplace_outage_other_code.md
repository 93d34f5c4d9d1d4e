# Half a second of errors above a tree in place runs other code, and the job can exit 0

Case: `inplace_outage_other_code`. Section: 12. Status: open.

**Found by** an independent tester (a model) of the limits that the documents admit.

**How it showed.** Storage failed for 0.5 s between two of the job's looks. All three ranks imported the next copy on their path.

**Cause.** The directories above the bind are storage's, and a walk that fails there never reaches the cache.

**Fix.** In part: it is now noticed. The job looks every 0.1 s, and not every second, so in the case the nodes exit 1 (three runs of three). The ranks still run the other code, as
they do with no cache, and an outage of under 0.1 s, or of one client between its turns, still goes unseen. It costs a job 10 operations a second in place of one, whatever its size, and
more jobs fail for a brief outage in which no rank searched. With `--storage-ops` under 1,000 the turn is longer, up to the old second. No rank is killed.

**Test.** `TestStorageAboveATreeIsWatchedOftenEnoughToSeeABriefOutage`, seen to fail without the fix. `TestWatchingStorageAboveATreeCostsALargerJobNoMore` keeps its old bound
under `--storage-ops 100`, and has one ten times as high with no limit.

**Tried and wrong.** Two ways were thought through. Each node could refresh those directories before its kernel forgets them, but at 9,600 nodes that is more than storage serves, even while ranks are idle.
To cover them with directories of our own would hide whatever is made beside the tree during the job, against rule 1.

A third was built as a trial, outside the product. Ranks ran under a seccomp filter that hands each `open`, `stat`, `access` and `execve` to a listener. That walked to the tree first, and killed
the caller if the walk failed or ended outside the cache. This case and [the swap](inplace_swap_race.md) then passed, five runs of five each. It was not kept, since it harms jobs that meet no fault:

- with a timer's signal every 10 ms, 168 of 100,000 calls of `access` on a local disk failed with `EINTR`, against none;
- a second listener below it is refused with `EBUSY`, which stops any program that has its own;
- a `stat` took 17 µs in place of 3, and a rank that has finished with the tree would go on costing storage its walks.

It would also only narrow the race: the kernel's memory of a name can run out between the listener's walk and the rank's.

**Why it is a limit.** A walk that fails above the mount sends the cache no request, so nothing of ours is asked. The one built way to be asked first harmed right jobs, as above, and [so did the relay](../relay.md).
The layout shows only that a tree lies below a mount point, which is so for nearly every environment, and not that storage will fail. Since [the rule for namespaces](../who-enters-a-namespace.md), a user with a further group meets this only with `--in-place`.

**The fix that is left** is to refuse every tree in place below a mount point, which the design rules out: it keeps such trees.

**Checked.** An independent tester (a model) saw it in one run of the script, and agrees by reasoning that it is a limit.
