# When the front died, a module beside the script was passed over
Case: `dead_front_script_dir`. Section: 8. Status: fixed.

**Found by** an independent tester (a model) of 4be865c.

**How it showed.** `python {treecache}/.../main.py` ran another module, and the job exited 0.

**Cause.** The script's own directory did not count as software.

**Fix.** That of [dead_front_local](dead_front_local.md).

**Test.** `TestAMountThatDiesFailsTheJobOnlyUnderRanks`. The case fails at 4be865c, and passes from 4bc25d9, which brought the fix.
