# After a rollback and its undoing, a `chgrp` of the newest version makes `prune` remove at once the version that a running job uses
Case: `tools-prune-forgets-rollback`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: lost work (the version is gone, and the job fails with `EIO`)
- Promise: I8 (a rollback by `ln -sfn` restarts the week), I5
- Trigger: `ln -sfn` to an old version; a job starts; `ln -sfn` back to the newest; anything stamps that newest version, which no job uses; `prune`.
- Shows: expected "kept"; the version was removed a second after it was current. 3 of 3; the control (no `chgrp`) is right.
- Cause: versions/versions.go:movedByHand compares the link's times with the target's change time, which any chmod, chgrp or link moves on (read; matches the control).
- A fix to try: compare with a record that only a save writes, such as the link's inode and times in a note.
