# In a frozen job, only the first path of a list such as `LD_PRELOAD` was frozen

Case: `frozen-variable-keeps-live-entries`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Two lists of two paths gave the versions 1, 22, 1 and 22, with exit 0.

**Cause.** Any variable but ten was taken for one path.

**Fix.** Each path that begins a value, or follows a colon, a comma, a semicolon or `file://`, gains the prefix if it leads into a snapshot that only the prefix serves. In `LD_PRELOAD` spaces count too, and so does the user's named code.

**Test.** Two rows of `TestWhichPathsGainThePrefix`.
