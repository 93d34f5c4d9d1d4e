# After a purge of the store, every `treecache submit` failed
Case: `purged-store-blocks-submit`. Group: `store`. Status: fixed.

**Found by** an independent tester (a model) of a7cbcbe9.

**How it showed.** The purge left only symlinks. Each submission asked for `--group` or `--public`, which it does not have.

**Cause.** Its save inherited its readers from a version that had gone.

**Fix.** It saves for nobody else.

**Test.** `TestAPurgedStoreIsSavedAnew`.
