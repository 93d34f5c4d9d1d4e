# A node that was cut off as a `run` ended kept its view alone
Case: `auto-cut-off-node-keeps-old-view`. Group: `one-view`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** The next step read two views, and the job completed.

**Cause.** A silent host was taken for down.

**Fix.** While a host is silent the view stays on all hosts, and `run` says so. See [the handover](../giving-back.md).

The finder's script no longer gives a result: `run` now fails, since the silent host had read, and the script waits for ever for that job to leave the queue. The runs below are of a copy whose job goes on after that failure.

**Test.** `TestAHostThatIsSilentAsALaunchEndsKeepsTheViewOnAllHosts`. The case was right 5 times of 5.
