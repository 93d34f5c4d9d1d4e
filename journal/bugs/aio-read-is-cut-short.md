# A read by AIO that failed part-way gave its first bytes and no error

Case: `aio-read-is-cut-short`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** `io_submit` of 32 MiB completed with 1 MiB. The rank went on, and the job failed only at its end.

**Cause.** The guard killed only in the calls that it knew to be reads.

**Fix.** It now spares only the calls that it knows to be safe. Any other that fails past a file's first byte is killed. That covers a 32-bit program, which was run by hand, and by the code `io_uring`.

**Cost.** Such a program is killed even if its read began at the failing byte, where it got the error. The job has failed either way.

**Test.** `TestAReadByAIOIsWholeOrFails`.
