# On one machine, the stable prefix silently changes whenever /tmp is emptied
Case: `names-emptied-tmp-changes-stable-prefix`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** With no scheduler, a saved path found no input after `/tmp` had been emptied, and neither launch gave a notice. 3cbe8d6 was right.

**Cause.** The secret that names the prefix lay in `/tmp`.

**Fix.** It lies in the home, as `prefix-here`. Only if the home cannot keep it does it lie in the base, and the launch then says that its prefix is temporary, unless it has `--quiet`.

**Cost.** A launch on one machine reads a symlink in the home, and waits up to 5 s for it.

**Test.** `TestOneMachineKeepsItsPrefixWhenItsTemporaryFilesGo` failed without the fix. The case is right 5 of 5.
