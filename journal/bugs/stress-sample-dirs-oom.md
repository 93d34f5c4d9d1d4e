# With one directory for each sample, the cache listed the whole data set and was killed for memory
Case: `stress-sample-dirs-oom`. Section: 9. Status: fixed.

**Found by** an independent tester (a model) of scale and limits.

**How it showed.** Four ranks wanted 60,000 of 400,000 files, each in its own directory, under a limit of 512 MiB. Processes were killed for memory, and no rank finished.

**Cause.** Entering more directories than using files counted as roaming, which earned 8 listings for each directory entered, with no bound.

**Fix.** A directory on the way to a file that ranks use does not count as roaming, and real roaming leads by at most 8,192 listings. The case now ends with no kill, at 7 calls to storage a file. The case made its temporary directory with mode 777, which a launch now refuses; it was run with 1777.
What is kept for each directory that ranks themselves enter is still never freed, so a job that uses millions of directories needs memory for them.

**Test.** `TestRanksThatUseOneFileOfEachDirectoryDoNotRoam`, seen to fail without the fix.
