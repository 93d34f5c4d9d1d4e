# A rank imported another module if what it had added to `sys.path` had a dot in its name
Case: `core-versioned-sys-path-loads-wrong-module`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** `model-1.2` was rebuilt during the job. The rank printed a result from the next match, and the job exited 1 only at its end.

**Cause.** `mayTrySysPath` took an unlisted name with any extension for a file.

**Fix.** It counts `.zip`, and endings that look like a version or a platform. That is still a guess: by the code, an unlisted directory named like a file, such as `model.old`, fails the job only at its end.

**Test.** `TestAVersionInANameIsNotTakenForATypeOfFile`. The case is right 5 of 5, and 2 of 2 with a zip file.

**Cost.** A Python rank is now killed if its `stat` of a data file such as `part.001` fails, unless `--path` names it. Its job failed anyway.
