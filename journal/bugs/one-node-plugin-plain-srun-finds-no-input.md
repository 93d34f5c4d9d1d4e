# With a plugin's mount, a one-node job's plain `srun` still finds no input after `start`, and the job completes
Case: `one-node-plugin-plain-srun-finds-no-input`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Kind.** A silent wrong answer that 8ddf5a4e does not give. It is the second symptom in `one-node-plugin-mount-cancel-loses-checkpoint`, which is marked fixed. known-issues.md has the class ("each step has its own mount namespace"), but this job used to be outside it.

**Trigger.** `sbatch -N1 --image=DIR`, `eval "$(treecache start)"`, a plain `srun` that globs under `$TREECACHE_PREFIX`, and `treecache stop`.

**How it shows.** `ELOOP`, so "inputs 0" and status 0, in 4 of 4 runs on Slurm 22.05 and 24.11. 8ddf5a4e and the control are right on both.

**Cause.** By the code, the cache's step now has the plugin's private namespace, so its mount reaches no other step. Before, it mounted in the machine's namespace. Nothing makes `stop` fail for the `ELOOP`.

**Fix.** `start` keeps an ordinary step unless that lacks a mount of the user's own. That leaves [`one-node-start-misses-plugin-mount`](one-node-start-misses-plugin-mount.md).

**Test.** `TestTheScriptOfOneNodeIsServedFromAMountThatStepsLack` failed without the fix. The case is right in 5 of 5 runs.

**Since then.** [Such a script is refused](../scripts.md), and the tests assert that instead.
