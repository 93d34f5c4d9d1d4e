# A false hole was served as zeros

Case: `false-hole-served-as-zeros`. Status: fixed.

**Found by** an independent tester (a model), from the sources and alerts of NFS-Ganesha, GPFS and OpenZFS, and shown on a mock.

**How it showed.** Storage answered every seek with `ENXIO`. A sparse file with 24 MiB of data had 1 MiB, live and from a snapshot, and the job exited 0.

**Cause.** The root and the save each believed one answer of `SEEK_DATA`. The stat that follows a read cannot check that.

**Fix.** Both now use `sys/holes`, which goes through the whole file. `SEEK_HOLE` and `SEEK_DATA` must agree at each edge, `SEEK_DATA` must find the data at the file's start, and the data found must equal the file's blocks,
but for 8 KiB, 32 bytes a run and 1/16,384 of the data. Otherwise the file is read, and its chunks of zeros are cached compressed.
A live survey takes 16 steps with each read, so that a file of many holes makes no call late. It gives up after one step for each MiB.

**The first fix was too lenient, and too dear** (f19d5b38). It forgave [64 KiB and 1/256 of the data](one-false-seek-still-gives-zeros.md), had [no bound on its seeks](many-holes-multiply-operations.md), and [cached the holes that it read](late-survey-reads-holes.md).

**Cost.** Two seeks for each run of data, each time that the root opens the file. Holes are read, at one operation a MiB, wherever the blocks differ from the data: after `fallocate`, or with compression, replicas or parity.

**What remains.** A server that answers most seeks rightly can still hide as much data as that slack. So can one whose seeks and blocks are wrong together. No evidence is left then but to read every hole.

**Considered.** Believing no hole in a file that changed in the last minutes would cover a server whose count lags too. But a job that makes a huge sparse file and then launches would read all of it.

**Tests.** `TestDataIsReadThoughStorageTakesItForAHole` failed without the fix. `TestAHoleIsBelievedOnlyIfAllTheEvidenceAgrees` has the other false answers.
