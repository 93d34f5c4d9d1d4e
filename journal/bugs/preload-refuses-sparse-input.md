# `--preload` refuses a sparse file whose data fits the caches many times over

Case: `preload-refuses-sparse-input`. Status: fixed.

**Found by** an independent tester (a model), whose note follows.

- Kind: needless error
- Needs: plain use
- Promise: docs/recipes.md, "Input data": "Holes in a sparse file take no room, if storage can say where they are."
- Shows: A file of 1 GiB has 4 MiB of data. Two nodes have 64 MiB each. Expected: the preload succeeds. Got: "this job's caches, of 123 MiB in all, cannot keep about 1.0 GiB", and no rank starts. 3 of 3 runs. The control names it with `--path`, and reads it four times for 4 MiB from storage: 2 of 2 pass. It is falsely warned that reads fail after 3 passes.
- Cause: `walk.visit` in internal/root/walk.go adds `entry.Size` to `found`, and `Root.descend` in extent.go does the same. Only `roomOf` knows of holes. By the code, a large job's `--path` hold also ends early, as if the caches were full. Inferred.

**Fix.** A sparse file needs room only for the chunks that have proved to hold bytes. To count its blocks was tried, and gave 883 second fetches in a test.
A root node that takes over counts the holes that the last one fetched as data. The warning about passes still goes by the size.

**Test.** `TestAPreloadNeedsNoRoomForHoles`.
