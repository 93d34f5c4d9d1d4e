# Two files with one inode number and equal attributes gave the same bytes

Case: `reports-same-inode-number`. Section: 4. Status: fixed.

**Found by** an independent tester (a model) of faults that other projects' users have reported.

**How it showed.** One export held two images with fixed times, and `cat 1/VERSION 2/VERSION` gave the first twice.

**Cause.** The mount took any two names with equal entries for hard links, and gave them one page cache.

**Fix.** Names share a kernel inode only if they have several links and one change time with a fraction of a second. So on storage with whole-second stamps, such as
Lustre, hard links keep their common number but not common pages or locks.

**Test.** `TestFilesOfTwoImagesWithOneNumberAndOneTimeAreKeptApart`, seen to fail without the fix. Three older tests' hard links were given a link count and a change
time.
