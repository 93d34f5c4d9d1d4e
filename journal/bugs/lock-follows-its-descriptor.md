# `F_GETLK` goes by the descriptor that took a lock

Case: `lock-follows-its-descriptor`. Status: open.

**Found by** the developer, as the rest of [showing a reader's lock](readers-lock-is-not-shown.md).

**How it shows.** A reader's lock still shows after its process has closed another descriptor of the file, or has closed the file and opened it again under the same number. A lock by `F_OFD_SETLK` no longer shows once only a copy of its descriptor is left, as after `dup` or `fork`.
If `/proc` hides the process, its lock shows until it is released or the process ends. No lock is granted or refused wrongly.

**Cause.** The mount hears of no `close`. It sees only whether that descriptor is open on the file now.

**Left to try.** Take opens, flushes and releases for every file. That is three more requests for each file of each rank, in every job.
