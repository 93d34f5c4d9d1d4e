# Where a directory's size is that of its whole tree, output in the working directory kills the ranks

Case: `review-recursive-directory-size`. Section: 9. Status: fixed.

**Found by** an independent tester (a model) of the code, by reading it.

**How it showed.** On a mock of CephFS a project of two files had a size of 5 MiB, and so was not listed at the launch.

**Cause.** That of [`stress-crowded-workdir`](stress-crowded-workdir.md).

**Fix.** The same. Other directories on such storage still go by name, which costs operations.

**Test.** That one's.

**Tried and wrong.** Nothing else was tried.
