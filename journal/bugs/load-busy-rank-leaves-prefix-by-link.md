# While a rank's other threads allocate memory, a path under the prefix leads through a link to live storage, and takes writes
Case: `load-busy-rank-leaves-prefix-by-link`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** While one thread populated 2 GiB, another read new bytes under the prefix and opened a file for writing. The job exited 0.

**Cause.** To read the caller's path takes its process's mmap lock. `cameByPrefix` gave up after 500 ms, and took no path for the ordinary one.

**Fix.** It waits for the path until the request's deadline, and then fails the lookup. The look at the call's number keeps its 500 ms, since before Linux 5.7 an `execve` holds the lock that it needs.

**Test.** `TestAPathThatIsSlowToReadIsNotTakenForAHiddenOne`. The case is right 5 of 5.

**Cost.** A call through such a link, by either way, waits while its process's memory is locked, and gives `EIO` if that lasts 25 s.

**Not covered.** By the code, a thread that stays runnable for 500 ms after its request is still taken for a hidden one, as in [`link-in-place-reached-indirectly`](link-in-place-reached-indirectly.md). That was not run.
