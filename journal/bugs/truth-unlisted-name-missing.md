# A directory that storage hides from listings, such as `.snapshot`, did not exist

Case: `truth-unlisted-name-missing`. Section: 3. Status: fixed.

**Found by** an independent tester (a model) of whether answers are true.

**How it showed.** `--path` accepted `.snapshot/daily.0`, and the rank got `ENOENT`.

**Cause.** A listing was taken for the whole truth about its directory.

**Fix.** The names that file systems hide (`.snapshot`, `.snapshots`, `.snap`, `.zfs`, `.lustre`, `.ckpt`, `~snapshot`) are asked for by name. The launcher also looks up
each step of a pinned path that a listing rules out, and if it is there, that directory goes by name. That costs it one lookup for each such path. Any other hidden name,
or a name in another case on storage that ignores case, is still missing.

**Test.** `TestDirectoryThatListingsHideIsServed`, `TestAnyNameThatTheLaunchFindsIsServedThoughListingsHideIt` and `TestADirectoryThatListingsHideIsAskedForByName`, seen
to fail without the fix.
