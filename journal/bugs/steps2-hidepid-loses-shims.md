# With `hidepid`, a script in place lost its shims, and its ranks read live storage
Case: `steps2-hidepid-loses-shims`. Section: 6. Status: fixed.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** Two steps of one script saw different versions of a file, and the job exited 0.

**Cause.** [The fix for a `PATH` that outlives its launch](neighbours-later-job-keeps-shim-path.md) named the shims through the launcher's directory in `/proc`.
A script in a user namespace may not trace the launcher, so `hidepid` hid that.

**Fix.** A process that enters the namespace also names the shims through its own directory there. It becomes the script, so all that the script starts can see it.
A child that outlives the script, or that changes its group or PID namespace, can still lose them; that was not run.

**Test.** `TestAScriptInPlaceFindsItsShimsThoughProcHidesOtherProcesses`, seen to fail without the fix.
