# A right job with no workers can be failed for an idle host that has no cache

Case: `check4-false-workers-fail-job`. Section: 6. Status: refused.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** `srun -i {treecache}/FILE` ran on a host with no rank. Or a command under a bare `{treecache-exec}` launched one wrapped step. Each job gave the right output, and exited 1.

**Cause.** [The signs of workers](driver-rank-ssh-absent-cache.md) are a reader on a host with no rank, and a step that the line does not account for. These jobs show one each.

**Fix.** None. It is that fix's cost, which was kept since the old bug gave a wrong answer with no error.

**Test.** The script, expected to fail.

**Tried and wrong.** To disregard the launcher's host, or to allow a bare mark one step, was dropped unbuilt. Each would let real workers go unnoticed again.

**At a centre.** It shows only with a tree in place. A host with no cache has no cover either, and nothing tells whether a process read storage there. The holder would have to cover that tree with a mount that holds its callers.

**Why it is a limit.** Commit 4f2d3628 deleted the signs. This script was then right, but [eight tests of workers that found no input failed](../scripts.md). The form with a bare mark starts steps itself, so its failure is now the rule.

**Checked.** An independent tester (a model) saw it in one run of the script, and agrees by reasoning that it is a limit.

**Later.** A host that is up but cannot start its cache now refuses every launch, before any rank runs, so the job no longer does its work and then fails: `TestANodeWithAFullDiskIsNamedAndRefusesTheLaunch`.
The signs of workers stay, for a host whose cache is late or dies during the job, and there they can still fail a right job.
