# Workers that `mpirun` spawns read live storage for a tree in place, if a program comes before the mark

Case: `launch4-workers-still-miss-in-place`. Section: 6. Status: refused.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** The driver read the old bytes. Its worker read the new ones and wrote in the tree, and the job exited 0.

**Cause.** [The fix for workers](clients4-workers-miss-in-place.md) set no fork agent for a line with `{treecache-exec}`. And in three more forms, a host's shim needed variables that are lost
if the driver is started by `srun --export=PATH` (`FORM=export`), passes on only Slurm's (`FORM=env`), or unsets those and calls `srun --jobid` (`FORM=jobid`).

**Fix.** Those three are fixed. Each host's shim now reads a note of its cache, as a script's does, and the wrapper tells the rank where the shim is.
The fork agent is also set when the mark is `mpirun`'s own program.

The last form has a program before the mark. The fork agent would wrap that too, though the user has asked that it be left outside. With a tree in place, that line is now refused, even if it would have spawned nothing. The error says to leave the mark out.

**Test.** `TestTheWorkersOfARankThatHasLostItsVariablesSeeATreeInPlace` and `TestTheWorkersThatOpenMPISpawnsSeeATreeInPlace`, seen to fail. `TestWithNoSiteAScriptIsRefusedADirectoryInPlace` has the refusal.
