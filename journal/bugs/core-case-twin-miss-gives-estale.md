# After an editor saved `Makefile`, the missing name `makefile` gave `ESTALE`
Case: `core-case-twin-miss-gives-estale`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** Only a twin that was older than the job showed that case matters.

**Fix.** So does one that is the same before and after the lookup that fails.

**Test.** `TestANameStaysMissingThoughItsTwinIsReplaced`, seen to fail without the fix. The case was right in 5 of 5 runs.

**Cost.** One more lookup for a name that has a twin.
