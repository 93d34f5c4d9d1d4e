# A save after a purge or rename made a public snapshot private
Case: `tools-save-after-purged-version-locks-out-readers`. Group: `kept`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** Other users' jobs failed.

**Cause.** A missing version passed for a first save.

**Fix.** A save follows a renamed link, and asks for the readers if a version that may have been shared has gone.

**Cost.** That save needs a flag.

**Test.** `TestASaveAsksForItsReadersIfASharedVersionHasGone` fails without the fix. The case is right in 5 of 5 runs.
