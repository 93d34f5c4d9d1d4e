# A launch that reads a few of its trace's large files fetches many more

Case: `trace-fetches-unused-large-files`. Section: 9. Status: open.

**Found by** an independent tester (a model).

**How it showed.** A program read 40 files of 16 MiB from a snapshot. Its next launch read four of them on one node, which cost storage 396 operations. With no cache it cost 69.
Such a launch writes a new, shorter trace. With small files the cost stayed under twice that of no cache, since they come in packs.
A trace with live files too came just over: 3% of 20,000 saved and 2,000 live files cost 2,943 operations, against 1,428.

**Cause.** The first 8 steps are taken before ranks have shown any use for them, and each gate earns two more. A large file is a step by itself, so both are large beside what ranks read.

With `--no-remember`, and so with no trace, the same launch still cost 258. No fix has been tried.
