# At a site, env -C LINK srun -D .. still starts ranks in the wrong directory, with exit 0
Case: `site-env-chdir-by-link-starts-elsewhere`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** After `env -C latest srun -D ..`, ranks read the file of another directory.

**Cause.** The directories were joined by their text.

**Fix.** A ".." after a name is left to the kernel. Joined and shortened options of `env` are read too.

**Test.** New rows of `TestRanksStartWhereEnvOrSlurmsVariableSays` failed without the fix. The case is right 5 of 5.
