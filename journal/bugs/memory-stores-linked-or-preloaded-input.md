# Linked or preloaded input was copied into the launch memory
Case: `memory-stores-linked-or-preloaded-input`. Group: `strangers`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** All of the input was in the user's home after one launch.

**Cause.** A link's target was compared with real paths as it was spelt, and only `--path` outranked `--software`.

**Fix.** Targets are followed through the other symlinks that the job fetches, in whichever order those come. `--preload` counts as `--path` does.

**Cost.** No call to storage. With both a memory and named input, the root node keeps the name of each symlink that it fetches.

**Test.** `TestInputIsKnownThroughOtherSymlinksInAnyOrder` and `TestSoftwareThatIsAlsoPreloadedIsInput`. Each failed without the fix.

**Runs.** The case is right 5 of 5.
