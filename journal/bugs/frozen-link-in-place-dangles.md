# With no installation, a frozen symlink in place led nowhere

Status: fixed.

**Found by** a developer, by that test.

**How it showed.** With `--in-place`, a linked package could not be imported.

**Cause.** The link was given `/treecache` as its prefix, which stands for the job's own only at a site.

**Fix.** It is given the mount's own directory.

**Test.** `TestWithNoInstallationAFrozenSymlinkInPlaceLeadsToFrozenCodeOrToStorage`.
