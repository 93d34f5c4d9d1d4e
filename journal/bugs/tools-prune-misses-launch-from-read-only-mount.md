# `prune` removes the version that its user has just launched from, if the job's node mounts that storage read-only
Case: `tools-prune-misses-launch-from-read-only-mount`. Group: `later`. Status: open.

**Found by** an independent tester (a model) of ee62eeb2.

- Kind: lost data under a running job.
- Promise: CHANGELOG ("keeps a version that you have just launched from"), edge-cases, whose only exception is another user's job. A gap in the fix of `prune-misses-passing-link`.
- Trigger: that case, with the software's file system read-only on compute nodes.
- Shows: the version goes while the job runs. 3 of 3; the control (a writable mount) is right, 2 of 2.
- Cause: `versions.NoteUse` ignores the error of its unlink.
- A fix to try: let the week begin no earlier than the change time of FILE's directory, unless a save explains that. At least have a launch say so when the version has a note that it cannot remove.
