# `stop` failed a good job for a monitor step that the script had just killed
Case: `steps2-killed-monitor-fails-stop`. Section: 8. Status: fixed.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** `kill $monitor; treecache stop` exited 1 on every run.

**Cause.** `run` now passes a signal on 250 ms late, so `stop` came first. Only `run`'s own end waited for such ranks.

**Fix.** Both ends share that wait of up to 2 s.

**Test.** `TestStopWaitsForAStepThatHasJustBeenKilled`, seen to fail without the fix.
