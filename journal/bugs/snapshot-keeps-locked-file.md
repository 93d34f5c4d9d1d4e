# A snapshot that is saved while a writer has a file locked serves it to readers that lock
Case: `snapshot-keeps-locked-file`. Status: open.

It is the rest of [`writers-lock-unseen`](writers-lock-unseen.md). The snapshot has the bytes that storage had, as a copy by `cp` would.

**A fix to try.** The save tests each file's lock, and leaves a locked one to live storage. That is two more calls for each file, and each test could make a writer's own lock fail. Nothing was built.
