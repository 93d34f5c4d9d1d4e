# A launch that sees a stranger's directory at its base starts its ranks, which run the stranger's program
Case: `names-spare-base-runs-strangers-program`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: security (another user's code runs). NEW: 3cbe8d6 refuses the launch.
- Promise: issue 51, "never hand out a path that another user can make later".
- Trigger: a job saves a path under its stable prefix. Another user reads the prefix in /proc/mounts, and makes it once /tmp is emptied. One machine, no flag, no race.
- Shows: the next launch says only "prefix is temporary", runs the stranger's program, and exits 0. 2 of 2 at ff18864d. The control is right.
- Cause: ade502f6 removed scratch.CheckStable; takeOwnPrefix takes a spare base. The secret is never changed, so one look serves for good. The fixer's "known rest" names the leak, but not that the old guard caught it.
- A fix to try: if the base is another's and the stable name exists in it, start no rank. An empty directory then still stops nothing. Use that check also for launches with a temporary prefix.
