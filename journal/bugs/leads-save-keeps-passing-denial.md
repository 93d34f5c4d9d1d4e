# A second of "Permission denied" replaced a good snapshot with one that lacked the packages
Case: `leads-save-keeps-passing-denial`. Section: 2. Status: fixed.

**Found by** an independent tester (a model) of leads that other testers had left.

**How it showed.** The save exited 0 and named no path, and later jobs imported another copy. It also showed on NFS, in `leads-passing-denial-on-nfs`.

**Cause.** Any `EACCES` was saved as lasting.

**Fix.** Storage's reader now retries a denial that permissions do not explain, and then fails. One that they do explain can pass too, when a login lacks a group, so a save also fails if it is denied what the last version holds unchanged. A save names what it leaves out.

**Test.** `TestALoginThatLacksAGroupDoesNotSaveLessThanTheLast`, seen to fail without the fix. The reader's half has its own tests in `internal/storage`.
