# An error that a rank read through an overlay did not fail the job

Case: `overlay-read-error-exits-0`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A rank mounted an overlay with `xino=on` above a cached directory. It got a short read and then `ESTALE`, and the job exited 0.

**Cause.** The caller's descriptor showed the overlay's inode number, so its read was taken for a stray read-ahead of another file.

**Fix.** Only the low 32 bits are compared, since an overlay changes only the top ones. A chance match counts an error that nobody met.

**Test.** `TestWhichErrorsFailAJob/an_overlay`.
