# On an image, saving again kept old bytes, and `diff` said that all matched

Case: `operator-resave-stale-on-image`. Section: 4. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After a rebuild with fixed times, `save` read nothing and a job on the new snapshot read the old setting.

**Cause.** `save` and `diff` compared stamps without asking, as memories did, whether those mean anything.

**Fix.** They use the same test, `Snapshot.Holds`, and read the file where it cannot say. So an image is read whole by each `save` and `diff`. The same mistake was in three more places:
a job that fell back from a snapshot to storage, the parts of a tree that its saver could not read (now `ESTALE` on an image), and a save that took two large files with one number for hard links.

**Test.** `TestFilesOfAnImageAreReadToCompareThemAndToSaveThemAgain` and `TestFilesOfTwoImagesWithOneNumberAreNotSavedAsHardLinks`, seen to fail without the fix.
