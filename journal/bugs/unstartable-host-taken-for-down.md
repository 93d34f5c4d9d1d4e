# A script exited 0 though a step had missed its file, on a host where treecache could start nothing

Case: `unstartable-host-taken-for-down`. Section: 13. Status: fixed.

**Found by** an independent tester (a model), in one run of `TestStepsThatAreNotWrappedFindALateHostReady/start` that had run out of process IDs.

**How it showed.** `start` went on without n3, where "Slurm could not start a task". The script's `/usr/bin/srun` then did start one there, which found no file under the prefix.
That step failed to launch on two other hosts. `salloc` could not reach Slurm's controller at the end, and exited 0.

**Cause.** A host is known to be up only if its agent or a shell answers. The launcher took any shell that printed nothing for a host that is down, even if `srun` or `ssh` itself had failed.
A host that is down, and on which no mount was used, fails no job. The code at d0525c56 also went only by what the shell printed.
The first log does not show whether `stop` ran, so it is not proved that this gave that status. But the test below exits 0 by this cause, with `srun` and with `ssh`.

This is not [the lone worker's limit](lone-worker-absent-cache.md), which needs a wrapped rank. After `start`, a host that is up without its cache should always fail the job.

**Fix.** A silent shell counts only if another shell answers at the same time. So each round of shells also tries two hosts that are known to be up.
If none answers, or this machine could not even start the command, the shell shows nothing. If other hosts have found the host down or paused, that stands.
Otherwise it is `Untried`, which fails a script, and the next check asks it again.

**Cost.** Two more commands in each round, beside the others, and only for a script that has silent hosts.
A right script now fails if the launcher's `srun` or `ssh` works nowhere at its end, and a host's port refuses calls or no host could try it.

**What it cannot tell.** A host that refuses every shell of the launcher's, while other hosts take them, still counts as down. `srun` and `ssh` fail in the same way for one that is.
So does [a walled host](walled-host-taken-for-down.md) while no shell works: it is then silent to everyone.

**Test.** `TestAHostIsNotTakenForDownIfNoShellCanBeStartedAnywhere` on real hosts. On a simulated clock, `TestASilentShellCountsOnlyWhileAnotherAnswers` and `TestAHostThatNoShellCouldAskIsAskedAgainForTheNextRun`.

**Tried and wrong.** At first a host was `Untried` even if no other host could reach it. That failed a right job in `TestAHostThatCannotBeAskedAtTheEndFailsTheJobOnlyIfItWasUsed`.
The known hosts first ran `sh -c :`, and `srun` takes that colon for the start of another group of the step.
Reasoned through, and not built: to take a refused connection to the agent's port for proof that the host is up. A node whose `slurmd` is dead refuses too, and can run no step.
To try the known host after the round would add up to 10 s to a run's check, which has 32 s in all.

**Checked** by an independent tester (a model) on a real Slurm, once each with a7cbcbe9 and with the fix. "Dead" means that all of the host's processes were killed, so that its ports refuse calls.

| at the job's end | status before | status now |
|---|---|---|
| one of two hosts is dead, paused, cut off, or marked down | 0 | 0 |
| a host is dead, and a step holds all CPUs of the other, or the time limit has just passed | 0 | 0 |
| the controller is dead, and all hosts are well | 0 | 0 |
| a host is up with an empty `/tmp` and no agent | 1 | 1 |
| a host's agent is killed, and the controller is paused | 0, which was the bug | 1 |
| a host is dead, and the controller is paused, for 18 s or for good | 0 | 1 |
| the same for good, under `run -- srun` | 0 | 1 |

The last two rows are the cost. It falls on a launcher's line too, since `RanOtherSteps` takes a failed `srun` for other steps.
