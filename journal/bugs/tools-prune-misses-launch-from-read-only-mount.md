# `prune` removes the version that its user has just launched from, if the job's node mounts that storage read-only
Case: `tools-prune-misses-launch-from-read-only-mount`. Group: `later`. Status: refused.

**Found by** an independent tester (a model) of ee62eeb2.

- Kind: lost data under a running job.
- Promise: CHANGELOG ("keeps a version that you have just launched from"), edge-cases, whose only exception is another user's job. A gap in the fix of `prune-misses-passing-link`.
- Trigger: that case, with the software's file system read-only on compute nodes.
- Shows: the version goes while the job runs. 3 of 3; the control (a writable mount) is right, 2 of 2.
- Cause: `versions.NoteUse` ignores the error of its unlink.

**Now** a launch is refused if the version has a note that it cannot remove. That also stops another user's launch from a replaced version, which `prune` could not see either. A centre's snapshot is left out, with a message.

A launch by the snapshot's own name is never refused. A trial refused it too, but a save writes the note before it moves the name, and going back by `ln -sfn` leaves the note there. Either would have stopped right jobs, and both begin the week anew.

To start the week at the change time of FILE's directory was not built: a link elsewhere leaves no trace there.

**Tests.** `TestALaunchThatPruneCouldNotSeeIsRefused` and `TestALaunchThatCannotRemoveAVersionsNoteNeedsTheSnapshotsOwnName`.
