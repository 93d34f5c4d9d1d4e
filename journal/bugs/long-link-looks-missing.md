# A symlink whose target was too long with the prefix looked missing, and the job exited 0

Case: `long-link-looks-missing`. Status: fixed.

**Found by** an independent tester (a model) of 8b7be746.

**How it showed.** An absolute symlink into storage had a target of 4,090 bytes. `[ -e link ]` was false through the cache, and true on storage.

**Cause.** The mount refused it with `ENAMETOOLONG`, which the guard takes for storage's own answer.

**Fix.** It gives `EIO`, which fails the job, and says to use the path without the cache. The kernel takes no longer target.

**Test.** `TestALinkThatIsTooLongWithThePrefixDoesNotPassForStoragesAnswer`.
