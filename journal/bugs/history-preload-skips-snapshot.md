# `--preload` of a tree that a saved snapshot serves loaded nothing
Case: `history-preload-skips-snapshot`. Section: 9. Status: fixed for `--preload`.

**Found by** an independent tester (a model) of the project's history.

**How it showed.** Ranks started at once, and got `EIO` for preloaded files when storage then failed.

**Cause.** The root's walk dropped every saved path, and an empty walk counts as finished.

**Fix.** A preload of a saved path loads the snapshot's file. It loads all of it, even for a part of the tree, and fails loudly if that cannot fit. A large job is still not held for `--path` input that a saved snapshot serves.

**Test.** `TestAPreloadOfASavedTreeLoadsItsSnapshot`, seen to fail without the fix.
