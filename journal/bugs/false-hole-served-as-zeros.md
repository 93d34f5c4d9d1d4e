# A false hole was served as zeros

Case: `false-hole-served-as-zeros`. Status: fixed.

**Found by** an independent tester (a model), from the sources and alerts of NFS-Ganesha, GPFS and OpenZFS, and shown on a mock.

**How it showed.** Storage answered every seek with `ENXIO`. A sparse file with 24 MiB of data had 1 MiB, live and from a snapshot, and the job exited 0.

**Cause.** The root and the save each believed one answer of `SEEK_DATA`. The stat that follows a read cannot check that.

**Fix.** Both now use `sys/holes`, which goes through the whole file. `SEEK_HOLE` and `SEEK_DATA` must agree at each edge, and the data found must account for the file's blocks, but for 64 KiB and 1/256 of that data. Otherwise the file is read.
A live survey takes 16 steps with each read, so that a file of many holes makes no call late.

**Cost.** Two seeks for each run of data, each time that the root opens the file. Holes are read as zeros where storage counts more blocks than data: after `fallocate`, or with replicas or parity in the count.

**What remains.** If both seeks and the count of blocks are wrong together, no evidence is left but to read every hole.

**Considered.** Believing no hole in a file that changed in the last minutes would cover a server whose count lags too. But a job that makes a huge sparse file and then launches would read all of it.

**Tests.** `TestDataIsReadThoughStorageTakesItForAHole` failed without the fix. `TestAHoleIsBelievedOnlyIfAllTheEvidenceAgrees` has the other false answers.
