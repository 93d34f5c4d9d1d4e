# Random reads of input that fits can fetch a few bytes twice

Case: `history-forgotten-inodes-refetch`, now and then. Section: 9. Status: fixed.

**Found by** [a run of all the cases](../all-the-cases.md).

**How it showed.** Ranks read 144 MiB at random, in caches of 256 MiB. No read failed, but storage served some bytes twice, where promise 2 says once with no fault.
That was so in 2 runs of 9 at 3aa1cbc2, 1 of 33 at b2097102 and 1 of 17 at fc9bc01e. Both runs whose counts were read had one read too many, of 64 KiB.

**Cause.** Not proved. That is the size of a rank's read, so it was likely a piece whose chunk was fetched afterwards. A node asks for pieces once it guesses that the input will not fit (`seeks.note`),
and early on it counts files that it expects to meet. Here that adds about a third.

**Fix.** That guess is gone: [no node asks for pieces until the caches are full](../fetch-budget.md). The case has since had no second fetch in 41 runs. At the earlier rate of 4 in 59, chance would give that one time in 18.
