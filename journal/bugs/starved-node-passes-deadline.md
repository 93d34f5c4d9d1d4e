# On a node whose cores are starved, a read of overloaded storage can pass 30 s

Case: `starved-node-passes-deadline`. Section: 10. Status: open.

**Found by** a run of CI on a machine with a load of about 480. [An earlier entry](../call-deadline.md) had seen 36 s in the same way.

**How it showed.** `TestNoCallOfACrowdOnOverloadedStoragePassesTheDeadline` had a call of 51 s. It passed in the runs with less beside them.
With 30, 100, 250 and 500 busy loops on its four cores, the slowest call took 32.9, 31.8, 31.6 and 58.5 s. Another run with 30 took 29.6 s, and two at 95a846d took 29.5 and 30.0 s.

**Cause.** A call has 4 s of slack, in which the front must fail its requests and the rank must run. The calls of over 50 s fit a second wait: a request that comes over 2 to 4 s after the last is taken for a new call. That is inferred, and was not traced.

**Fix.** None. The test is unchanged, so it can fail again on a machine that is as loaded.

**Tried and wrong.** Only on paper. A thread's count of reads in `/proc` could tell one call from the next, however long the gap. But read-ahead that ends between two calls would then be charged to the second, and fail it early.
