# A snapshot denied users what only its saver could not read
Case: `operator-site-snapshot-denies-licensed-user`. Section: 4. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A member of a licence group was denied the licensed package, and Python imported the free one, with exit 0.

**Cause.** The saver's denial was served to every user.

**Fix.** A centre's snapshot had since become a memory, which asks storage. `--snapshot` still had the bug, and now [asks storage too](leads-snapshot-serves-unlistable-live.md), so that the job's own rights decide.

**Test.** `TestWhatWasClosedToTheSaverIsStoragesWhileItHasNotChanged`, seen to fail without the fix.
