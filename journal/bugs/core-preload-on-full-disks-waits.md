# `--preload` onto nearly full disks fetches the input three times, and then holds the job and blames storage, instead of failing
Case: `core-preload-on-full-disks-waits`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: long stall
- Promise: C21: `--preload` fails if the input does not fit. This was a lead.
- Trigger: Four nodes with caches of 256 MiB, of which 32 are memory, preload 256 MiB. Their disks have 8 MiB free.
- Shows: After 60 s the job has neither started nor failed, and says that nothing is coming from storage. The control starts at once, with one fetch. 2 of 2 runs; the control passed each time.
- Cause: origin/stall.go:pauseToRetry retries an item that has no fetch left like an outage (inferred), and preload.go goes by the nominal size.
- A fix to try: Refuse the start as soon as a required item has no fetch left and no copy.
