# With `--port`, a cache that was stopped was taken for running

Case: `reused-port-revives-stopped-cache`. Status: fixed.

**Found by** an independent tester (a model) of the fixes for a job's end.

**How it showed.** After `stop`, a task was refused while another launch had the same ports.

**Cause.** 766fa843 took any listener on a host's port for the old cache.

**Fix.** The caller names the launch, and only that launch's relay answers.

**Test.** `TestAnotherLaunchOnItsPortsDoesNotReviveACacheThatWasStopped`.
