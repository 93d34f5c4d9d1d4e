# A step whose working directory is under the prefix runs in /tmp, finds no input and exits 0

Case: `launch2-srun-from-prefix-runs-in-tmp`. Section: 6. Status: open.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** Three ways: a bare `srun` after `start`, `--multi-prog`, and a script before `{treecache-exec}`.

**Cause.** Slurm enters the directory with root's saved ID, which a user's FUSE mount keeps out, and falls back to `/tmp`. Only a wrapper that runs first can enter it for the rank.

**Fix.** `run` refuses the second and third. The bare `srun` stays open: no code of ours runs for it, and the kernel refuses Slurm without telling the mount. Slurm does print an error for each task.

**Test.** `TestAStepThatSlurmWouldStartInTmpIsRefused`, seen to fail.

**Tried and wrong.** `start` could export `SLURM_TASK_PROLOG`. But every job submitted from that shell would inherit it and fail, and a user's own prolog would replace it.
It could put the shims on `PATH`, but that rewrites a variable of the user's shell, and brings [their own wrong answer](shim-hides-real-launcher.md) to every script that uses `start`. Neither was built.

**Tried on Slurm 22.05.** The other node's mount counted no request for the refused `chdir`, and `scontrol show step` gives no directory, so `stop` has nothing to ask.
`SLURM_PROLOG` does run a program in `srun`'s directory. When that failed, `srun` said that it aborted the step, but the tasks ran in `/tmp`, and it exited 0.
The program could leave word for `stop`. But a job that was submitted from that shell ran it too, and such a job can outlive it, when any user could put another at its path.

**Why it is a limit.** [`start` stays](../scripts.md), and where its script will later `cd` is in neither the command nor the layout. The attempts above failed, and were not repeated.

**The fix that is left** is to refuse `start` on several nodes, which the design rules out: it keeps `start`.

**Checked.** An independent tester (a model) saw it in one run of the script, and agrees by reasoning that it is a limit.
