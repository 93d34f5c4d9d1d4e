# `cp` of a named pipe in place said that it had been replaced

Case: `cp-skips-pipe-in-place`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** `cp` opened the pipe, closed it unread and exited 1. The writer's line was dropped.

**Cause.** Only an open was led to storage's pipe, so `stat` and `fstat` showed different devices.

**Fix.** A `stat` by the ordinary path that follows symlinks is led there too.

**Cost.** Such a `stat` needs storage. `lstat` still shows the device of the cache.

**Test.** `TestANamedPipeInPlaceIsNeverASecondOne`.
