# In a sweep with `--software .`, tasks are killed at `import wandb`, because other tasks write their logs to `./wandb`
Case: `user-sweep-log-directory-kills-ranks`. Group: `starting`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** 22 to 32 of 40 tasks ran.

**Cause.** `./wandb` was listed only after the moment of the view.

**Fix.** The plan pins each directory in a cached working directory that has an installed package's name.

**Test.** `TestAProjectsDirectoryThatHasAPackagesNameIsPinned` failed without the fix. The case is right 5 of 5.
