# A rank's only worker, sent by ssh to a host with no cache, finds no input, and the job exits 0

Case: `lone-worker-absent-cache`. Section: 6. Status: open.

**Found by** the model that fixed [the form with several workers](driver-rank-ssh-absent-cache.md).

**How it showed.** One rank ran one worker by `ssh`, on a host with a full `/tmp`.

**Cause.** That fix needs a worker that opens a file or lists a directory on a healthy host that has had no rank. This job has none, and takes no step's number.
Every process of ours sees just what it sees in a good job that leaves the host out.

**Fix.** None beyond that one, which was the attempt.

**Test.** The script, expected to fail.

**Tried and wrong.** These were reasoned through, and not built. To fail both jobs would give an error for a fault elsewhere.
To bar the prefix on that host, as on a login node, needs room in the `/tmp` that has just refused the cache, and a dead mount keeps no record of who tried it.

**Why no fix can spare good jobs.** No process of ours runs on that host, and the other hosts see the same calls as in a job that never goes there. So the two get the same verdict, and one of them is wrong. Only a mount that root keeps on every host, as a site installation does, tells them apart.

**Why it is a limit.** That proof stands, and [a plain `run -- srun` may leave a broken host idle](../scripts.md). With a script in its place, the launch is refused.

**Checked.** An independent tester (a model) saw it in one run of the script, and agrees by reasoning that it is a limit.

**Later.** A host that is up but cannot start its cache now refuses every launch, and fails the job if it says so only after the ranks have begun. That ends the case as it was found: `TestAHostThatCannotStartItsCacheFailsAJobThatSendsItsOnlyWorkerThere`.
The script's other form, in which an idle host's cache is killed during the job, still shows. The one fix left is to fail every job in which that happens, right or not.
