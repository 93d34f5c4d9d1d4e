# A snapshot served live files from a directory that its saver could not list
Case: `leads-snapshot-serves-unlistable-live`. Section: 4. Status: fixed.

**Found by** an independent tester (a model) of leads that other testers had left.

**How it showed.** After an upgrade, a job read the old program with the new library, and exited 0. `diff` said that all matched.

**Cause.** Names in a directory of mode 711 came from storage, whatever their age.

**Fix.** All that was closed to the saver comes from storage, but gives `ESTALE` if it or a directory on the way has changed since the save. `save` and `diff` name such paths, and `diff` claims a match only for the rest. The cost is that such a directory fails once any name comes or goes in it. Below it, a change within the lag of storage's clock after the save is not seen.

**Test.** `TestWhatWasClosedToTheSaverIsStoragesWhileItHasNotChanged`, seen to fail without the fix.
