# `treecache submit` did not freeze packages that are symlinks

Case: `frozen-links-lead-to-live-packages`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A venv's files were links into an installer's cache, which was cleaned. The package imported as an empty namespace, with exit 0.

**Cause.** Only the named trees were saved.

**Fix.** The code that their links lead to [is saved too](../outline.md#symlinks).

**Test.** `TestInstalledFilesThatSymlinksLeadToAreFrozenToo`.
