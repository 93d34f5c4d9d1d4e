# With `--max-fetches 1`, read-ahead uses the only fetch of bytes that no rank has read, and their first read gives EIO
Case: `core-prefetch-takes-only-fetch`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: needless error
- Promise: C19 (a prefetch never uses an item's last allowed fetch), C10. This was a lead.
- Trigger: No fault. One rank reads three files of 160 MiB once each and in order, with a cache of 128 MiB. It leaves the second half way to read the third.
- Shows: The first read of MiB 80 of the second gives EIO. The control finishes the second first, and passes. 3 of 3 runs; the control passed each time.
- Cause: origin/fetch.go:unwanted lets any first fetch through, without looking at `left`.
- A fix to try: Refuse a guess that would take the last fetch unless a keeper has room for it.
