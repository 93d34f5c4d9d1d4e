# After the current version of a public snapshot is purged, or FILE is renamed, the next save silently makes it private
Case: `tools-save-after-purged-version-locks-out-readers`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: lost work (all other users' jobs fail)
- Promise: P8 (later saves keep that choice)
- Trigger: the version's file is removed, as by a purge, and the usual save runs. `HOW=rename`: `mv stack.snap prod.snap` in the same directory, after which launches work, and a save to the new name.
- Shows: expected a public version or a refusal; the save was confirmed, and another user's job failed. 3 of 3 (rename 1 of 1); the control is right.
- Cause: versions/draft.go:create ignores ErrNotExist and ErrForeign for the version that FILE names, and chooseReaders takes no Previous for a first save. Akin to tools-restore-then-save-locks-out-group, but with no remedy followed.
- A fix to try: keep the choice of readers in the store, read it through FILE if that leads to another store, and otherwise demand --group, --public or a --private.
