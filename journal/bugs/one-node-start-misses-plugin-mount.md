# After `start` in a job of one node, a mount that a Slurm plugin gave the script is empty under the prefix
Case: `one-node-start-misses-plugin-mount`. Group: `later`. Status: refused.

**Found by** the developer (a model) who fixed [`clients-one-node-script-loses-plugin-mount`](clients-one-node-script-loses-plugin-mount.md), of which it is the rest. 3cbe8d6 ran that cache beside the script.

**Attempts.** A cache beside the script [loses checkpoints](one-node-plugin-mount-cancel-loses-checkpoint.md). One in a step with the plugin's mount [is hidden from plain steps](one-node-plugin-plain-srun-finds-no-input.md). Both harm more jobs.

**Refused since.** The plugin gives the script another mount namespace than a plain step has, so `start` [is refused](../scripts.md). That was seen with the case's own plugin.

**Test.** `TestWhereStepsHaveTheirOwnMountsAScriptIsRefusedAndOneProcessIsNot`, and `TestTheScriptOfOneNodeIsServedFromAMountThatStepsLack`.
