# A test gave up on a save that was making progress
Case: `ci-save-times-out`. Group: `tests`. Status: fixed.

**How it showed.** At a load of about 300, `TestRealSoftwareGivesTheSameResultsAsOnPlainDisk` ended its save of a conda environment after two minutes.

**Cause.** The guard against hangs bounded the whole time, and a save's time grows with its tree and with the machine's load.

**Fix.** That wait now gives up only when the save has read nothing for two minutes, by `/proc/PID/io`. The test also has [cores of its own](../pool-of-cores.md).
Waits for jobs keep the old guard: a job that hangs still reads its heartbeats, so that count would never stand still.

**Test.** `TestTheGuardAgainstHangsOutlastsSlowProgress`, on a simulated clock.
