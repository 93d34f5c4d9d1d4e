# With no flag, the user's source was frozen if its symlink lay deeper in site-packages
Case: `clients2-nested-link-freezes-source`. Section: 5. Status: fixed.

**Found by** an independent tester (a model) of launchers and clients.

**How it showed.** Three steps read a counter beside the source as 1 1 1, and not 1 2 3.

**Cause.** The launch looks only at the top of site-packages.

**Fix.** The mount lets a symlink anywhere in site-packages lead to storage, if the user can change its target and the job does not cache that otherwise. The cost is that packages which are linked in file by file from the user's own store are not cached, unless `--software` names that store.

**Test.** `TestSourceThatIsLinkedIntoAPackageStaysOnStorage`, seen to fail without the fix.
