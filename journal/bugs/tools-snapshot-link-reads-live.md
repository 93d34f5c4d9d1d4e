# With `--snapshot`, a path under the prefix that passed an absolute symlink read and wrote live storage
Case: `tools-snapshot-link-reads-live`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The rank read new bytes, its write succeeded, and the job exited 0. `--in-place` gave the same targets.

**Cause.** `linkFor` chose the target by the caller's mount namespace. A FUSE request does not say which mount it came through.

**Fix.** It also reads the path of the caller's system call, with its working directory or descriptor. A path under the prefix gets the prefixed target. Separate inodes for the tree in place were not tried, since the warmer would no longer serve it.

**Test.** `TestALinkInPlaceStaysInTheCacheForACallThatCameByThePrefix`. Four ranks that took both routes at once got no wrong target in 12,000 calls. The case is right 5 of 5.

**Cost.** A call through such a link took 520 µs for 290 with one rank, and about 800 for 310 with four (one run against 3cbe8d6, on a busy machine). At a site the kernel no longer remembers these links. What remains is [`link-in-place-reached-indirectly`](link-in-place-reached-indirectly.md).
