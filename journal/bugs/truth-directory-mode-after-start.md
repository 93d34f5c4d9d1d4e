# A directory showed its mode from after the instant, and Python imported another package

Case: `truth-directory-mode-after-start`. Section: 3. Status: fixed.

**Found by** an independent tester (a model) of whether answers are true.

**How it showed.** After `chmod 700` on a package, the ranks' kernel refused entry by the new mode, and `import` took the next match, with exit 0.

**Cause.** A changed directory was admitted as the way to its old children, with its present attributes.

**Fix.** A changed directory gives `ESTALE` if the user cannot now search it, or if its two times show that more than its names has changed. If they can search but not
read it, its listing gives `ESTALE` and not `EACCES`. One part is open. A directory whose names have changed is still the way to its old files, and shows the times, size
and link count of its first use, since storage keeps no older ones. A `chmod` that leaves it open and is followed by a new name cannot be told from that. The kernel needs
a directory's attributes to pass through it, so the only other answer is to refuse every file below any directory that has gained a name. The testers' history checker
finds those times, and takes that refusal for wrong too.

**Test.** `TestDirectoryThatIsClosedOrAlteredAfterTheStartIsStale`, seen to fail without the fix.

**Tried and wrong.** Refusing every changed directory that the user cannot read also refused the old files in one of mode 0711 that had only gained a name. The history
checker found that.
