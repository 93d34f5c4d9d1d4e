# After `treecache start --software ENV`, later steps do not see a `pip install --user`, and silently run the environment's older package
Case: `clients-start-hides-user-packages`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The script imported version 2, and ranks version 1.

**Cause.** `~/.local` was watched only with an environment that goes by the prefix.

**Fix.** Beside an environment in place it is watched by itself. Once it has changed, ranks get no `PYTHONUSERBASE`.

**Test.** `TestAStepLearnsOfTheUsersPackagesBesideAnEnvironmentInPlace` failed without the fix. The case is right 5 of 5.
