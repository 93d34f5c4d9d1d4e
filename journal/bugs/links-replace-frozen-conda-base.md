# Links into conda's `envs` and `pkgs` replaced the frozen base with an almost empty snapshot

Case: `links-replace-frozen-conda-base`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The job found none of the base's packages.

**Cause.** The two targets were saved from their common directory, which was the base, and a record has one version for each directory.

**Fix.** Targets are never gathered in a directory that holds a frozen one.

**Test.** `TestInstalledFilesThatSymlinksLeadToAreFrozenToo`.
