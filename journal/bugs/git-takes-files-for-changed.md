# `git describe --dirty` fails beside `__file__` in a repository with LFS, and the job exits 0
Case: `git-takes-files-for-changed`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** Git's index holds the low 32 bits of each inode number. The cache showed others, so git read every file again and ran its filter. That of Git LFS writes in `.git`, which is refused.

| option | verdict |
|---|---|
| Give ranks `core.checkStat=minimal` in their environment | Not built. It rewrites the user's `GIT_CONFIG_COUNT`, which a launch with no flag may not, and weakens git's checks in live repositories too. |
| Show a `.git/config` with that setting | Not built. It invents bytes. |
| **Keep storage's low 32 bits, and tell volumes apart by the high ones** | Kept. It needs no variable, and git no longer reads every file. |

**Cost.** Two volumes' numbers now differ by 31 hashed bits, not 63. A job on 100 volumes has two alike about once in 400,000 times, and then two files can show one number. They still have their own bytes.
Directories and links that the view makes up each had a volume of their own and the number 1. They now have hashed numbers, so they do not count among those volumes.

**What is left** is [a fresh clone](git-fails-in-fresh-lfs-clone.md).

**Test.** `TestGitFindsCachedFilesUnchanged`. With real Git LFS, a clone whose index had been refreshed was right too.
