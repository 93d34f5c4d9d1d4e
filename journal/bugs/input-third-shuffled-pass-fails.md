# The third shuffled pass over large input can fail, though the launch says that three are allowed
Case: `input-third-shuffled-pass-fails`. Group: `input`. Status: open.

This is what remains of [`input-second-shuffled-pass-fails`](input-second-shuffled-pass-fails.md). Its script is the test. In its one finished run, 0, 2 and 132 of 352 reads failed in the three passes. Its control was not run.

**Cause.** A log of every fetch showed it. Whole chunks that come before the caches are full are evicted mostly unread, and the kernel reads past the end of each long record.
Those bytes have no fetch left after the second pass, and the job keeps only half of its caches' size of them for good.

**Tried.** [A rule that drops no unread byte](../unread-bytes.md) failed sooner. With the smaller changes there, the script was right 3 of 5, and the other runs failed 1 and 2 reads of 352. So it stays open.

[Counting the job as full from its start](../full-from-the-start.md) was tried too, and did not end it.
