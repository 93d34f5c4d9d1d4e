# Behind an export of mergerfs, a data set that is swapped and gains a name gives a mixture, if the root node has read nothing from its subdirectories
Case: `swap-with-marker-before-any-subdirectory`. Group: `weak-proof`. Status: open.

**Found by** the author of [the fix](swap-then-marker-mixes-again.md) that leaves it.

**How it shows.** A rank reads a file at the top of version 1, and after the swap one in a subdirectory of version 2. It exits 0. One run; the control is right.

**Cause.** The stamps are those of output, and the root has no subdirectory to compare. By the code, the same holds for a root that took over after the swap, and if the new tree lacks the witness or has changed it.

**Not built.** A file as the witness. It would take a forced lookup a fetch wherever a job writes beside its script, and would not outlast a root either.

**Why it is a limit.** mergerfs itself is [refused](../file-system-table.md), but an export hides the type. A root that has seen nothing below the directory finds the same number, and the same two new stamps, as after a job has made its output there. Whatever refuses the one refuses the other. That was [built, and failed plain jobs](proof2-chmod-and-new-name-admitted.md).

**The fix that is left** is to refuse all FUSE storage of unknown type, which the design rules out, and which would not cover an export by NFS.

An independent tester (a model) agrees that this is a limit, by running the script, which showed it, and by reasoning about the proof.
