# A truncation in progress that frees under 4 MiB gives the new size
Case: `small-cut-gives-new-size`. Group: `weak-proof`. Status: open.

**Found by** a reviewer (a model) of the known issues. It is the rest of [`partial-truncation-served`](partial-truncation-served.md).

**How it shows.** After the job's start, a file of 1 GiB with 3 MiB of data is cut to 1 MiB, behind bindfs. A rank that opens it just then finds 1 MiB, and exits 0. The script showed it in 2 runs of 2, and its control gave `ESTALE`.
The cached pages of the file's hole make the truncation slow enough to meet each time.

**Cause.** A disk shows the new size first, and stamps the change last. In between, the root node can only go by the blocks that the file still has, and it allows any file 4 MiB to spare.

**Built, and removed** (be0c72d8). A file was allowed only 6 KiB.

| | before | with 6 KiB |
|---|---|---|
| the script | wrong | right in 2 runs of 2 |
| with `TAIL=0`, so that the cut frees no block | not run | wrong, in one run |
| one rank reads 300 files of 3 KB, each with 32 KiB set aside | 0.4 s | 7.2 s |

So it leaves the bug, and every file with blocks to spare costs a wait of 100 ms and further calls to storage. Storage with large blocks may have many such files.

**Why no bound mends it.** A cut within the last block, or of a hole, frees nothing. Until its stamp, that file has every attribute of a shorter one at rest.
Only a wait for the writer could tell, and [four ways to wait have failed](proof2-small-overwrite-served-empty.md) behind such a server.

**Test.** `testbed/known/testdata/small-cut-gives-new-size.sh` shows it.
