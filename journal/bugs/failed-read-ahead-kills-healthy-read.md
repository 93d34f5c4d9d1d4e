# A failed read-ahead killed a process in a read of another file

Case: `failed-read-ahead-kills-healthy-read`. Status: fixed.

**Found by** an independent tester (a model) of [the fix for short reads](short_read.md).

**How it showed.** A rank advised one page of a changed file, and then read a healthy one with `O_DIRECT`. It was killed.

**Cause.** A read-ahead of one page looks like a demand, and its thread was seen to wait for some reply. Nothing checked which file it was reading.

**Fix.** A thread that is in a read of another file, and has not mapped this one, is not waiting for it. Before Linux 5.14, `/proc` does not show that.

**Test.** `TestAFailedReadAheadDoesNotEndAReadOfAnotherFile`.
