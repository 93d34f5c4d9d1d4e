# In a sweep with `--software .`, tasks are killed at `import wandb`, because other tasks write their logs to `./wandb`
Case: `user-sweep-log-directory-kills-ranks`. Group: `starting`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** 22 to 32 of 40 tasks ran.

**Cause.** `./wandb` was listed only after the moment of the view.

**Fix.** The plan pins each directory in a cached working directory that has an installed package's name.

**Test.** `TestAProjectsDirectoryThatHasAPackagesNameIsPinned` failed without the fix. The case is right 5 of 5.

**It came back** with d1fb3251, which leaves the environment of an array's task on storage. The plan then no longer read the packages' names, and 19 to 25 of 40 tasks ran, in three runs. 57faf446 ran all 40.
No test had noticed, and [a run of all the cases](../all-the-cases.md) did. The names are now read whether or not the environment is cached, if the working directory is. That costs such a task two listings.
The test has that form too, and failed without the fix. The case then ran 40 of 40, three times.
