# If the first host lacked a mount, healthy hosts were told that its files did not exist

Case: `truth-root-lacks-mount`. Section: 3. Status: fixed.

**Found by** an independent tester (a model) of whether answers are true.

**How it showed.** Healthy hosts listed a volume as empty and got `ENOENT` for its files.

**Cause.** A root knew which mounts to expect only from its own table, so it proved the bare mount point empty, or took it for a local disk, and published that.

**Fix.** The job's description lists the planner's shared mounts. A root that lacks one takes it for lost: it gives only passing errors there, fails its checkup, and
hands over. The same storage by another protocol or address, as part of a larger mount, or behind a symlink counts as present. A mount that only the planning machine has
now gives `EIO` after 10 s, where it gave `EACCES`.

**Test.** `TestRootThatNeverHadAMountGivesNoAnswerAboutIt`, seen to fail without the fix.
