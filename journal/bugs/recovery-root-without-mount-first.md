# A first node without its storage mount ruined the whole job

Case: `recovery-root-without-mount first`. Section: 3. Status: fixed.

**Found by** an independent tester (a model) of recovery from faults.

**How it showed.** Every healthy node got `EACCES` for all of storage, even under a later root, and Python ran another copy of a module.

**Cause.** A root knew which mounts to expect only from its own table, so it proved the bare mount point empty, or took it for a local disk, and published that.

**Fix.** The job's description lists the planner's shared mounts. A root that lacks one takes it for lost: it gives only passing errors there, fails its checkup, and
hands over. The same storage by another protocol or address, as part of a larger mount, or behind a symlink counts as present. A mount that only the planning machine has
now gives `EIO` after 10 s, where it gave `EACCES`.

**Test.** `TestRootThatNeverHadAMountGivesNoAnswerAboutIt`, seen to fail without the fix.
