# A directory that was swapped and put back during a read gave the other version's bytes, which the launch memory kept
Case: `memory-rollback-poisons-memory`. Group: `weak-proof`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Behind bindfs, a job and a later launch both read 4 MiB of a withdrawn version.

**Cause.** The server resolved the open by path, and the proving stat too, after the rollback.

**Fix, test and cost.** Those of [the swapped clone](memory-swapped-clone-mixes.md): a rename stamps a directory even if it is undone. Memories and packs have new names, so that earlier ones are not used. The case was right in 5 of 5 runs.
