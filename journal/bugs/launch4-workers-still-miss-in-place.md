# Four kinds of worker still read live storage for a tree in place

Case: `launch4-workers-still-miss-in-place`. Section: 6. Status: open.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** The driver read the old bytes. Its worker read the new ones and wrote in the tree, and the job exited 0.

**Cause.** [The fix for workers](clients4-workers-miss-in-place.md) sets no fork agent for a line with `{treecache-exec}`. And a host's shim needs variables that are lost
if the driver is started by `srun --export=PATH` (`FORM=export`), passes on only Slurm's (`FORM=env`), or unsets those and calls `srun --jobid` (`FORM=jobid`).

**Fix.** None was built. A fork agent would also wrap what the user has put before the mark. For the others, each host's shim needs a note of its cache, as a script's has.
