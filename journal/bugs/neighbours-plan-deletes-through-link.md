# `plan` deleted the user's files through a link at JOBFILE.started
Case: `neighbours-plan-deletes-through-link`. Section: 2. Status: fixed.

**Found by** an independent tester (a model) of what other users of a machine can do.

**How it showed.** A colleague left a symlink of that name. `plan` removed every name like `*-*.*` where it led, and exited 0.

**Cause.** The refusal of the link was dropped, and the pattern was wide.

**Fix.** `plan` fails if the name is another user's. It works through a descriptor, and removes only symlinks with a note's exact name, since a colleague can also rename one of the user's own directories. Nodes write notes only in a directory of the user's own, which costs each a few more calls to storage at its start.

**Test.** `TestAnotherUsersNamesBesideAJobFileAreRefused`, seen to fail without the fix.
