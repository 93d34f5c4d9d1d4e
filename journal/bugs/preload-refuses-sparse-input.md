# `--preload` refuses a sparse file whose data fits the caches many times over

Case: `preload-refuses-sparse-input`. Status: open, with no attempt yet.

**Found by** an independent tester (a model), whose note follows. Its fix is only a suggestion.

- Kind: needless error
- Needs: plain use
- Promise: docs/recipes.md, "Input data": "Holes in a sparse file take no room, if storage can say where they are."
- Shows: A file of 1 GiB has 4 MiB of data. Two nodes have 64 MiB each. Expected: the preload succeeds. Got: "this job's caches, of 123 MiB in all, cannot keep about 1.0 GiB", and no rank starts. 3 of 3 runs. The control names it with `--path`, and reads it four times for 4 MiB from storage: 2 of 2 pass. It is falsely warned that reads fail after 3 passes.
- Cause: `walk.visit` in internal/root/walk.go adds `entry.Size` to `found`, and `Root.descend` in extent.go does the same. Only `roomOf` knows of holes. By the code, a large job's `--path` hold also ends early, as if the caches were full. Inferred.
- Fix: Count a sparse file by its blocks until its chunks have come, and then by `roomOf`.
