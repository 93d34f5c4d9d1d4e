# On one machine, the stable prefix silently changes whenever /tmp is emptied
Case: `names-emptied-tmp-changes-stable-prefix`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: a right job fails, or finds no input and exits 0. NEW: 3cbe8d6 is right.
- Promise: L36: a launch gets the same prefix, or says "prefix is temporary".
- Trigger: no scheduler. A job saves a path under its prefix, /tmp is emptied (a reboot), and the next job uses the path.
- Shows: another prefix, ENOENT, no notice in either launch. 2 of 2 at ff18864d. The control is right.
- Cause: scratch.Base.StableNameHere keeps the secret in the base.
- A fix to try: keep a second secret in the home, or derive the name from the home's secret and the host's name.
