# At `scancel` the cache was unmounted under ranks that were saving their work
Case: `clients-cancel-unmounts-under-ranks`. Section: 2. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** A rank that imported a module after SIGTERM got `ModuleNotFoundError`, and lost its checkpoint. That was so under a script that dies of the signal at once, and after `start`.

**Cause.** `run` stopped the cache when its command ended, whatever ranks were left, and the daemon of `start` took the scheduler's SIGTERM for `stop`. An agent that had lost its launcher waited only for its own ranks, so the hosts with none left, and took the majority with them. The mount point was then removed.

**Fix.** After a signal, the launcher closes the agents' input without telling them to stop, which is also what they see if it is killed. Each then asks three others, four times a second, how long ago they knew of a rank, and ends when that passes 2.5 s (9 s at 9,600 hosts). `stop` marks its own signal. Where a job does end under ranks, the mount point stays, and gives `ELOOP` until a later launch sweeps it. A cancelled job of several hosts takes those seconds longer to end. `run` waits 10 s more at most, and the agents then go on without it.

**Test.** `TestRanksHaveTheirCacheUntilTheyEnd` and `TestARankThatOutlivesItsJobFindsNoFileMissing`, seen to fail without the fix.

**Tried and wrong.** Having the launcher wait until every host is vacant would not do: a scheduler may kill it as soon as the batch script has died. By reading, one form is left. In a Slurm job of one node the agent is the batch script's child, and would be killed with it, while an `srun`'s ranks have their 30 s. The test cluster follows only parents, and cannot show that.
