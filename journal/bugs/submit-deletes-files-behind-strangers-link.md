# Another user's symlink made `treecache submit` delete the user's own files
Case: `submit-deletes-files-behind-strangers-link`. Group: `store`. Status: fixed.

**Found by** an independent tester (a model) of a7cbcbe9.

**How it showed.** A stranger made `submitted-UID/cluster-HASH` a link to the user's results. All files over three days old there were removed.

**Cause.** The first prune came before the check of the store's owner, followed links, and took every name for a record.

**Fix.** The store is opened and checked first. The prune goes through that descriptor, and removes only records, links to records, and versions.

**Test.** `TestAPruneRemovesOnlyWhatSubmitHasMade`.
