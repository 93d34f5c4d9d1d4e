# Over input that outgrows the caches, it is already the second shuffled pass that fails, and not the fourth
Case: `history-second-shuffled-pass-fails`. Group: `input`. Status: open.

**Found by** an independent tester (a model).

It has no script, and was not run itself. Its cause is that of [`input-second-shuffled-pass-fails`](input-second-shuffled-pass-fails.md), which has the fix, the test and the runs.

**Open again.** An independent tester (a model) ran its script at a7cbcbe9, and it still showed. That note follows.

- Kind: needless error
- Needs: the system's limits (data: twice the size of four caches of 24 MiB)
- Promise: three passes are allowed. docs/known-issues.md excepts "small records" that do not begin at pages, which may be meant to cover this. But these are 100 kB, and the journal's row says `fixed`.
- Shows: 3 or 4 of 4 ranks get an error in the second pass, in 3 of 3 runs. The control is right in 1 of 1. It is right with records of 102,400 bytes, and with caches of 64 MiB and input in proportion (one run each). It fails at 57faf446 too (one run). Its journal page says that it was marked fixed without being run.
- Cause: inferred. A page that two records share is fetched twice in each pass, and caches this small cannot keep all that have no fetch left.
- Fix: fetch only the record's own bytes of a shared page, and count fetches by byte. Or keep such pages before all else.
