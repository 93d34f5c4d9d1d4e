# The client's attribute cache hid an install from the warning of `--snapshot`

Case: `operator-install-hidden-by-attribute-cache`. Section: 4. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A second launch within a minute of an install on another machine gave no warning.

**Cause.** The check used a plain `lstat`.

**Fix.** It asks storage itself, by `storage.ChangeTime`.

**Test.** `TestAnInstallSinceTheSaveIsNoticedWhereverItIsAndWhateverStorageStamps`, seen to fail without the fix.
