# Input that `--path` named was that of the submission, if the environment linked to it

Case: `linked-file-named-as-input-stays-frozen`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The job read the old `ref.fa`, and exited 0.

**Cause.** Any file that an environment linked to was saved, and the launch uncovered only whole directories.

**Fix.** By [the rule for symlinks](../outline.md#symlinks) such a file is not saved. The launch also leaves out linked code that the job names as input.

**Test.** `TestInstalledFilesThatSymlinksLeadToAreFrozenToo` and `TestAllElseThatSymlinksLeadToIsWhollyLiveAndNamed`.
