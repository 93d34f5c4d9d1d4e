# On BeeGFS, files that were written in place never counted as unchanged

Case: `beegfs-files-never-count-as-unchanged`. Status: fixed.

**Found by** an independent tester (a model), from BeeGFS's source, and shown on a mock.

**Cause.** BeeGFS stamps whole seconds, and only Lustre's row said so. Such a file was taken for an image's, whose stamps are copies.

**Fix.** BeeGFS has a row. So has a FUSE mount of that name, which is how the case shows it. Real BeeGFS has not been run.

**Test.** `TestBeeGFSKeepsNamesForAsLongAsItsSettingsSay`.
