# A package that was linked into site-packages, and changed after the start, was read live

Case: `core4-changed-link-target-served-live`. Section: 3. Status: fixed.

**Found by** an independent tester (a model) of the core.

**How it showed.** A centre reinstalled two packages that its venv links to. Ranks ran the old one of the first and the new one of the second, and the job exited 0.

**Cause.** [A fix](clients2-nested-link-freezes-source.md) lets a link lead to storage if its target is the user's source. Any error in finding the target counted as that, `ESTALE` and faults too.

**Fix.** A fault now fails the link's lookup. So does a target that has changed, unless the last directory reached on the way is one that the user can change, is not sticky, and is not named to be cached.

**Cost.** Source that is edited before its link is first used gives `ESTALE` if it lies directly in a sticky directory, or in one that the user cannot write.

**Test.** `TestALinkWhoseTargetFailsLeadsToStorageOnlyIfThatMayBeSource`, seen to fail without the fix.

**Tried and wrong.** To count only a missing target as source was not built: it would kill a job whose user edits their own linked source.
