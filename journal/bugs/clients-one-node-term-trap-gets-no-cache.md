# In a batch job of one node, a `treecache run` in the script's SIGTERM trap no longer starts, so its work is not saved
Case: `clients-one-node-term-trap-gets-no-cache`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Kind.** A regression since 3cbe8d6, which loses work.

**Promise.** L1, and L18 ("none for a batch job on one node"). The changelog says that such a job now has a step, but not that a launch can fail for it.

**Trigger.** `trap 'treecache run -- python save.py' TERM` in a job of one node, and `scancel`. A time limit should do the same (not run).

**How it shows.** "the cache failed on 1 of 1 hosts: n1: srun: error: Slurm job 1 has expired", and the command never runs, though plain `python` in the same trap does. 5 of 5, on Slurm 24.11 and 22.05. 3cbe8d6 is right on both, and so is the control. A cache from an earlier `treecache start` serves the trap well.

**Cause.** The cache of one node now runs in a step (`slurm.go`, `beside.go`), and Slurm gives none to a job that is completing.

**Fix.** Unless its command is `srun`, such a launch first tries a step, and does without one if that is refused or lacks the script's mounts.

**Cost.** One more brief step for each such launch.

**Test.** `TestTheScriptOfOneNodeCanStartACacheAsItsJobEnds` failed without the fix. The case is right in 5 of 5 runs.

**Wrong guess.** The test first passed on the old code, since the test centre's user mounts its storage, and that already caused a trial step.
