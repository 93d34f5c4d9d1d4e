# A directory that storage hides from listings, such as `.snapshot`, did not exist

Case: `truth-unlisted-name-missing`. Section: 3. Status: fixed.

**Found by** an independent tester (a model) of whether answers are true.

**How it showed.** `--path` accepted `.snapshot/daily.0`, and the rank got `ENOENT`.

**Cause.** A listing was taken for the whole truth about its directory.

**Fix.** The names that file systems hide (`.snapshot`, `.snapshots`, `.snap`, `.zfs`, `.lustre`, `.ckpt`, `~snapshot`) are asked for by name. So are those of a directory
whose listing lacks a step of a path that a flag names. Any other hidden name, or a name in another case on storage that ignores case, is still missing.

**Test.** `TestDirectoryThatListingsHideIsServed`, `TestAnyNameThatTheLaunchFindsIsServedThoughListingsHideIt` and `TestADirectoryThatListingsHideIsAskedForByName`, seen
to fail without the fix.

**Tried and wrong.** Looking up every path of the command that a listing rules out left a miss in the client's cache for files that the job was about to make.
`TestAJobThatEndsJustAfterItsBindHasMovedFails` showed that.
