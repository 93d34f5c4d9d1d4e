# On several machines, the listing of a local directory above storage lacked its symlinks into storage
Case: `core-listing-above-mounts-omits-links`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** The listing was made from the mount table alone, so a glob found only part of the input.

**Fix.** It also has the directory's symlinks that lead to storage.

**Test.** `TestALocalDirectoryAboveStorageListsItsLinksToStorage`, seen to fail without the fix. The case was right in 5 of 5 runs.

**Left out.** Local files and subdirectories, even one that holds such a link. They give `EIO`, so listing them would fail jobs that only look around.
