# `--snapshot` gave no warning of an install in an environment below the saved directory

Case: `operator-no-warning-for-nested-env`. Section: 4. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A project was saved with its `.venv`, a package was upgraded, and ranks ran the old one in silence.

**Cause.** Only the tree's top was taken for an installation.

**Fix.** Each installation in the tree that the command or a search path leads into is checked too, up to 32, and so is `PYTHONPATH`. That costs a launch two listings and about seven stats for each.

**Test.** `TestAnInstallSinceTheSaveIsNoticedWhereverItIsAndWhateverStorageStamps`, seen to fail without the fix.
