# On mergerfs, a job's own output in its working directory makes unchanged subdirectories give ESTALE
Case: `core-output-on-union-fails-subdirectories`. Group: `later`. Status: refused.

**Found by** an independent tester (a model). The cause is read from the code.

- Kind: needless error
- Promise: C4, C3.
- Trigger: No fault. A rank writes out.log, and then reads case77/input, in one of 100 subdirectories.
- Shows: ESTALE and exit 1. 3 of 3 runs; the control passed each time.
- Cause: On mergerfs no listing vouches for a directory, and dirInPlace takes any new stamp for a swap. proof2-union-swap-mixes.md chose that, but the manual still makes the promise.
- A fix to try: Accept a new stamp if the directories above are unchanged, since a swap stamps one of them.

**Refused.** mergerfs is no longer served: see [the table of file systems](../file-system-table.md). The script was refused before any rank ran (one run), and `TestMergerfsIsRefusedBeforeAnyRankRunsOrElseLoudly` takes its place.
