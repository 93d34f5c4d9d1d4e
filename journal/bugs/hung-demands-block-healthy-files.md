# Once 64 reads that ranks wait for hang together, healthy files of that file system give EIO
Case: `hung-demands-block-healthy-files`. Group: `at-scale`. Status: fixed.

**Found** while fixing `review-hung-prefetches-block-healthy-files`, of which it is what remains.

**How it shows.** A rank opens 200 files whose reads hang. A healthy file then gives `EIO` after 25 s. That was one run, and its control passed.

**Cause.** A call is taken to hang only when a later one ends. With 64 demands out, the root admits no later one. That limit keeps an outage from taking more grants.

**Fix** (`root/queue`). When no call has ended for 2 s while others wait, the root stats the mount point. If that answers, the calls that are out hang by themselves, and leave the window. In an outage it does not, so an outage still takes 64 grants.
They still count towards `--storage-calls`. So a directory in which demands hang may not take the last sixteenth of those.

**What failed.** Counting hung guesses against their directory too halved the room for its healthy files: a crowd there waited 7.25 s, where the test allows 7.

**What remains.** Hung demands are found out 64 at a time, so a healthy one behind hundreds of them waits up to about 10 s, once. Reads that hang in many directories can still use up `--storage-calls`.

**Tests.** The script was right in 5 of 5 runs. `TestHealthyFilesComeWhileManyReadsThatRanksWaitForHang` and `TestARanksDemandIsServedInBoundedTimeAmongMixedSizesAndHungCalls` fail without the probe.
