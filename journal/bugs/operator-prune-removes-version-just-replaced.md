# `prune` removed a version that was current a moment ago
Case: `operator-prune-removes-version-just-replaced`. Section: 2. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After a save that failed at its last step, or a rollback, a running job got `EIO`.

**Cause.** A version's replacement was dated by the next file's name, whether or not the link left it then.

**Fix.** A save writes a note for the version that it replaces, and removes its own if it fails. A link that is newer than its version was set by hand, so no note is trusted then, and the next save renews them all. With no good note the date is the link's last move, or its directory's last change, which cannot be too early. So versions of earlier releases may stay for one more `--older-than`.

**Test.** `TestAVersionIsDatedByWhenItWasLastInUse`, `TestPruneIsSafeOnTheVersionsOfEarlierReleases`, seen to fail without the fix.
