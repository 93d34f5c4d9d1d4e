# Once 64 reads that ranks wait for hang together, healthy files of that file system give EIO
Case: `hung-demands-block-healthy-files`. Group: `at-scale`. Status: open.

**Found** while fixing `review-hung-prefetches-block-healthy-files`, of which it is what remains.

**How it shows.** A rank opens 200 files whose reads hang. A healthy file then gives `EIO` after 25 s. That was one run, and its control passed.

**Cause.** A call is taken to hang only when a later one ends. With 64 demands out, the root admits no later one. That limit keeps an outage from taking more grants. No fix has been tried.
