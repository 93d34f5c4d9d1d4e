# A symlink to the directory that holds the mounts led out of the prefix
Case: `truth-link-leaves-prefix`. Section: 2. Status: fixed.

**Found by** an independent tester (a model) of the truth of answers.

**How it showed.** With `~/projects -> /projects` and a mount at `/projects/a`, a rank read new bytes by the prefix, and overwrote the file on storage.

**Cause.** A link gained the prefix only if its target was itself on shared storage.

**Fix.** So does one whose target has shared storage below it, `/` included, unless it is a system directory. On one machine, so does a link from one local disk to another. The cost is that the machine's own files behind such a link give errors by the prefix on several machines, and are frozen on one.

**Test.** `TestASymlinkToWhatHoldsTheMountsStaysUnderThePrefix` and `TestOnOneMachineASymlinkToAnotherDiskStaysUnderThePrefix`, seen to fail without the fix.
