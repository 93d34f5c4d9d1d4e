# A job of under 375 ranks is not held for its input if storage answers stats quickly but reads slowly, and its ranks get EIO
Case: `unheld-job-overloads-storage`. Section: 9. Status: open.

**Found by** an independent tester (a model), who followed up a note in [the pool of cores](../pool-of-cores.md).

**How it showed.** Storage serves 300 operations a second, of 16 KiB each. 64 ranks each read 4 MiB of input that `--path` names, at the default deadline.
They started at once, and got "did not arrive in time". With `--preload` the job passed in 58 s. Each ran once. 57faf446 fails too.

**Cause.** `holdForInput` lets a job go on the time of its first stats alone, and takes a read to cost two of those. It has measured no read by then.

**Fix.** None was tried. To measure reads first would cost every small job with named input at least a quarter of a second.

**Test.** The script, expected to fail.
