# A new directory was served in place of the file that had its name

Case: `truth-new-directory-admitted`. Section: 3. Status: fixed.

**Found by** an independent tester (a model) of whether answers are true.

**How it showed.** After `rm f; mkdir f`, which reused the inode number, a rank saw a directory.

**Cause.** A listing vouched for a name by its number alone.

**Fix.** It vouches only if the type agrees too.

**Test.** `TestDirectoryThatTakesAFilesNameAndNumberIsStale`, seen to fail without the fix.

**Tried and wrong.** Asking shared storage for birth times was left out. All below a remade directory is new and refused anyway, and a server that copies the change time
there would have every changed directory refused.
