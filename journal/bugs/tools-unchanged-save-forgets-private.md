# After a rollback, a confirmed `save --public=false` is forgotten, and the next plain save is public again
Case: `tools-unchanged-save-forgets-private`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Kind.** A leak, in plain use. The fix of `tools-rollback-undoes-sharing-choice` misses it.

**Promise.** P8: later saves keep the choice of readers.

**Trigger.** Save privately, save with `--public` by mistake, go back with `ln -sfn`, and save the unchanged tree with `--public=false`. Then change the tree and save with no flag.

**How it shows.** The last version has mode 444, with no message. 3 of 3 runs; the control, with no rollback, is right. Only files that all may read by their modes can leak.

**Cause.** `PreviousServes` (`versions/draft.go`) takes the zero receipt of a version that is not the last save's for "private". So the save keeps that version and writes no receipt. `lastReaders` then goes by the public version's receipt.

**Fix.** A save keeps the present version only if later saves would inherit the readers that it was given.

**Test.** `TestAVersionThatWasGoneBackToDoesNotRecordANewChoiceOfReaders` failed without the fix. The case is right in 5 of 5 runs.
