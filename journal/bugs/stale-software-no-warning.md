# A package that was upgraded in a snapshot's ninth environment ran in its old version with no warning
Case: `stale-software-no-warning`. Group: `tools`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**Cause.** The header names only 8 directories of packages, though it has fingerprints of up to 399.

**Fix.** If some have no name, the launch lists the parents of the named ones, and tries each path that differs in one name against the fingerprints.
Old snapshots gain this too. [Environments at unlike paths](lone-environment-no-warning.md) can still be missed.

**Test.** `TestAnInstallIsSeenInAnEnvironmentBesideThoseThatTheHeaderNames`, seen to fail without the fix. The case was right 5 of 5.

**Cost.** For such a tree only, the launcher lists those parents and each directory that it finds. With 390 environments on bindfs and a busy machine, two launches took 1.5 and 3.6 s, against 0.7 and 2.5 s.
