# Under a scheduler that treecache does not know, ranks on other hosts find no input, and `run` says that the cache was used and exits 0
Case: `unlisted-scheduler-finds-no-files`. Group: `past-the-cache`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A rank on the second host did 0 cases.

**Cause.** Only six variables were known to name a host file.

**Fix.** Any `*_NODEFILE` or `*_HOSTFILE` counts, if its file lists this machine and another. [A scheduler with no such variable](silent-scheduler-finds-no-files.md) remains.

**Cost.** A launch that is meant for one machine must unset such a variable.

**Test.** `TestOnlyAnotherSchedulersJobOfSeveralHostsIsRefused` failed without the fix. The case is right 5 of 5.
