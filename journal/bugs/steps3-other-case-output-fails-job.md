# A new name that differs from a listed one only in case gave `ESTALE`

Case: `steps3-other-case-output-fails-job`. Section: 3. Status: fixed.

**Found by** two independent testers (models) of the fixes, the other as `recovery3-new-name-in-other-case`.

**How it showed.** A directory had `OUTPUT`, the job made `output`, and a look for that by the prefix failed the job.

**Cause.** [A fix](other-case-is-missing.md) has storage asked for such a name, and what it found was new.

**Fix.** The root then looks up the listed name too. If that is another inode, and [has stayed in its place](launch3-other-case-changed-is-missing.md), the new name is missing.

**Test.** `TestANameThatIsListedOnlyInAnotherCaseIsMissingThoughItsDirectoryHasChanged`, seen to fail.

**Tried and wrong.** Inode numbers alone would not do, since a server that ignores case may number each spelling anew. The change times must differ too.
