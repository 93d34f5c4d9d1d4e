# A Btrfs snapshot that is swapped in during a job, and then gains a name, gives a mixture of both versions
Case: `swapped-clone-with-new-name-mixes`. Group: `weak-proof`. Status: open.

**Found by** the author of that fix.

**How it shows.** As [the swapped clone](memory-swapped-clone-mixes.md) did, but the updater then makes a file at the clone's top.

**Cause.** That stamps both of the directory's times. It then has the old inode number, and just the stamps of a directory in which a right job has made its output. The export hides the device and the birth time.

**Not fixed.** No stat tells the two apart, and to refuse both would fail every job that writes above its input. [A witness](swap-then-marker-mixes-again.md) cannot, since a clone copies the stamps of all that it has not changed. The same holds for a directory that is swapped, put back and given a name, all within one fetch.

**Why it is a limit.** The swap comes after ranks have started, and the export has the type of any other. So there is nothing to refuse at the launch either.

**The fix that is left** is to refuse all FUSE storage of unknown type, which the design rules out, and which would not cover an export by NFS.

An independent tester (a model) agrees that this is a limit, by running the script, which showed it, and by reasoning about the proof.
