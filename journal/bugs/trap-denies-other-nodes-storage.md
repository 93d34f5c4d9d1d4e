# Before a job's cache had started, one node found no file that the others had

Case: `trap-denies-other-nodes-storage`. Status: fixed.

**Found by** an independent tester (a model) of [the fix for invented names](centre-trap-invents-top-name.md), which caused it.

**How it showed.** One node had no `/unlisted`, where the others had storage that `site.conf` did not list. There `test -e /treecache/unlisted/input` failed, and succeeded once another node had started the cache. The job exited 0. That breaks promise 4.

**Cause.** The trap answered `ENOENT` to every lookup of a name that its own machine lacked.

**Fix.** It does so only for the two calls that it cannot hold later: `statx` with `AT_STATX_DONT_SYNC`, and an open with `O_PATH` and `O_NOFOLLOW`. All others wait for the cache.

**Test.** `TestANodeThatLacksATopNameAgreesWithTheOthers`, seen to fail without the fix.
