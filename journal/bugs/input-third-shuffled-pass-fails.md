# The third shuffled pass over large input can fail, though the launch says that three are allowed
Case: `input-third-shuffled-pass-fails`. Group: `input`. Status: open.

This is what remains of [`input-second-shuffled-pass-fails`](input-second-shuffled-pass-fails.md). Its script is the test. In its one finished run, 0, 2 and 132 of 352 reads failed in the three passes. Its control was not run.

**Cause.** Inferred. Bytes that no rank has asked for may still take their first fetch: whole chunks until the caches are full, and the kernel's read-ahead after that, of up to 1 MiB.
They have no fetch left after the second pass, and the job keeps only half of its caches' size of those for good. The simulation has no kernel, and passes three times.

**A fix to try.** Give the kernel's read-ahead no fetch at all, and have the root's sample of the input mark the job as crowded from the start. A mapped pass would then go wholly by pages.
