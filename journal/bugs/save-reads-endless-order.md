# `snapshot save --order /dev/zero` read without bound
Case: none. Section: 11. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The file was read whole before it was parsed, so memory ran out.

**Cause.** There was no limit.

**Fix.** An order over 200 MB is refused. A pipe still works.

**Test.** `TestAnEndlessOrderIsRefused`, seen to fail without the fix.
