# With a snapshot that outgrew the caches, a killed mount process could not be replaced
Case: `tools-data-snapshot-mount-not-replaced`. Group: `deadline`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** "its manifest: chunk 287 ... has been fetched from storage 3 times", and the rank was killed.

**Cause.** A new front read the manifest again, whose chunks shuffled reads had used up.

**Fix.** That of [`front-cannot-be-replaced`](front-cannot-be-replaced.md): a new front needs nothing from the cache to get ready.

**Test.** `TestANewMountProcessStartsWithNothingFromTheCache`. The case is right 5 of 5.
