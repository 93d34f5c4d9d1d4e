# Reading a directory's only file made the cache crawl the whole tree below it
Case: `stress-sweep-crawls-tree`. Section: 9. Status: fixed.

**Found by** an independent tester (a model) of scale and limits.

**How it showed.** A job that read 100 small files and one `config.json` cost storage 13,527 operations, since 30,000 unused directories lay below that file's.

**Cause.** A sweep's lead counted only files, so directories with none were walked without end.

**Fix.** Each directory that a sweep walks, and each 128 names in it, is charged against the files that ranks have used. The case now costs 1,557 operations. A sweep of a tree that is mostly directories stops sooner. The case made its temporary directory with mode 777, which a launch now refuses; it was run with 1777.

**Test.** `TestASweepListsDirectoriesInProportionToTheFilesUsed`, seen to fail without the fix.
