# At a site, making the venv anew kills a running frozen job
Case: `rebuilt-venv-kills-frozen-job`. Group: `first-week`. Status: open.

**Found by** an independent tester (a model).

**How it showed.** After `rm -r env; python -m venv env`, the ranks were killed with "the cache no longer covers", and the job had 137.

**Cause.** With `/treecache`, a frozen environment is also put in place. The kernel detaches that mount when its directory is removed, and the guard then kills the ranks.

**Fix.** None yet, and none was built. To spare the ranks, or to mount again later, would let a child that names the ordinary path run the new code in silence. Left to try: serve a frozen environment at a site by the prefix alone unless the command needs more, as on shared nodes. That gives up what the mount protects.

**Test.** `testbed/known/testdata/rebuilt-venv-kills-frozen-job.sh` shows it.
