# For a user in two groups, the advised `--software` got the next job refused
Case: `advised-flag-is-refused`. Group: `first-week`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A program with an RPATH was advised `--software /shared/sw`, which was then refused with "add --in-place".

**Cause.** The advice was always `--software`, which puts nothing in place for such a user.

**Fix.** The launch is planned once more with the advised directories. Those which that plan needs in place are advised as `--in-place`, with its risk. A script's advice is unchanged, since `--in-place` does not serve one.

**Cost.** Where such a user gets advice, the launcher examines those directories on storage, as the next launch would.

**Test.** `TestTheAdvisedFlagsAreAcceptedOfAUserInTwoGroups`, which failed without the fix. The case was right 5 times of 5. Both follow the advice.
