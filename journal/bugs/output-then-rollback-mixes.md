# A directory that has gained a name, and is later swapped and put back during a read, gives the other version's bytes
Case: `output-then-rollback-mixes`. Group: `weak-proof`. Status: open.

**Found by** an independent tester (a model), in [the tenth check](../tenth-independent-check.md).

**Kind.** A silent wrong answer, against promise 1. It shows at 57faf446 too, so the rounds of looks did not bring it.

**Trigger.** Storage is FUSE with a server that goes by paths: plain bindfs will do, with no clone and no mergerfs. A directory gains or loses any name during the job, such as its log.
At any later time the directory is swapped for another, and put back, while the root reads a file below it.

**How it shows.** The rank reads the other tree's bytes, and the job exits 0. The script showed it in 3 of 3 runs at 1c063003, and in 3 of 3 at 57faf446. With no log the job fails, as it should.
Swaps that were aimed at the reads of small files gave wrong bytes in 6 of 21 launches at 8eb36bc3, and 11 of 23 at 57faf446. The stand-in gave none in 22.
**The launch memory keeps the wrong bytes**: with `--software`, a later launch read them from storage at rest, in one run at each of those two commits.

**Cause.** This is [the fixed rollback](memory-rollback-poisons-memory.md) with one more step. `stayed` in `storage/above.go` finds that the directory and its parent have both changed, and asks `looksMoved`.
That takes any modification time after the instant as explaining the change time, however long before the swap the name was made. The witness is back in place by then, and shows nothing.
[The limit for clones](swapped-clone-with-new-name-mixes.md) mentions a swap that is put back and given a name within one fetch. Here the name may be hours old.

**Not tried.** No fix was. To take a change time that is later than the modification time for a move [was rejected before](marker-then-swap-mixes.md), since it fails jobs that copy their results.
