# Direct reads of 1 MiB over input that outgrows the caches cost storage twice the operations

Case: `direct-reads-cost-storage-double`. Status: fixed. It began with cec136e1.

**Found by** an independent tester (a model).

**How it showed.** One shuffled pass over 384 records took 713 reads of storage, and twice the time.

**Cause.** A request [now reads at most 512 KiB](core-killed-mount-process-eio-exits-0.md), and each half was fetched as a piece.

**Fix.** A long direct request fetches what its call is seen to need, as one through the page cache does. The pass takes 389 reads. The halves of AIO, of `io_uring` and of a hidden process are still fetched apart.

**Test.** `TestHalfOfADirectReadNeedsAllOfIt`.
