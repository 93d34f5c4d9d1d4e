# Where each step has its own mount namespace, a rank's own plain `srun` finds no input, and the job exits 0
Case: `rank-srun-private-tmp-finds-no-input`. Group: `past-the-cache`. Status: open.

**Found by** the developer (a model) who refused [scripts there](user-private-tmp-plain-srun-finds-no-input.md), of which it is the rest.

**How it shows.** The rank sums its input to 6, and its worker to 0. By the code, the same holds for a program under `run` that is no shell script and calls `/usr/bin/srun`, and for `srun --multi-prog` from a login node.

**Cause.** The worker's step has no mount, and no process of ours runs in it. The command is `srun ./driver`, like any job's, so it cannot be refused.

**Tried and undone.** Commit 4f2d3628 gave a rank the `srun` shim whenever its step had to mount the prefix. The script was then right with `srun`, and still wrong with `/usr/bin/srun`, one run each.
It also changed the `PATH` of every rank at such a centre with no flag, which rule 4 bars, and would have brought them all [the shims' own wrong answer](shim-hides-real-launcher.md).

**Test.** Its script. With `treecache run -- srun` in the rank it is right.

**Checked.** An independent tester (a model) saw it in one run of the script, and agrees by reasoning that it is a limit, though a trial step could show the case to `srun --multi-prog` on a login node, which was not built.
