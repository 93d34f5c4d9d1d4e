# `node` ran another user's job file, and read private files for that user
Case: `neighbours-job-file-of-another-user`. Section: 1. Status: fixed.

**Found by** an independent tester (a model) of what other users of a machine can do.

**How it showed.** A colleague replaced the job file in a project's directory. `node --job - <job` joined the colleague's job. So did `--job` on a FIFO, and root on anyone's file.

**Cause.** No owner was checked, and on standard input or a FIFO nothing was.

**Fix.** A regular file or named FIFO must be the user's and closed to others, on standard input too. A pipe cannot show where its bytes came from, so a job file that is sent through `ssh` must be kept where only the user can write.

**Test.** `TestAnotherUsersNamesBesideAJobFileAreRefused`, seen to fail without the fix.
