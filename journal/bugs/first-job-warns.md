# The README's first job printed a false warning, and two cautions

Case: `first-job-warns`. Status: fixed.

**Found by** an independent tester (a model), who typed the job in the test centre at a7cbcbe9.

| the job said | when | now |
|---|---|---|
| `WARN ... every launch reads all of its software from storage` | The home hides its quota, as on NFS 3, and the code is over 40 s old. The tests' code was always younger. | A job with a frozen environment says nothing. Only its own code goes unremembered. |
| files found through `__file__` are read-only | always, with `--software .` | Only `--dry-run` says so, or a launch that advises the flag. The report says it if a write was refused. |
| the prefix is temporary | The partition shares its nodes. | The README's job asks for `--exclusive`. |
| only the prefix serves the snapshot | The user has several groups. | A frozen environment has no such line. The launch has just said that it is frozen "for what the job runs through the cache", and names the ordinary path if packages have come or gone. An edit in place remains [a silent limit](console-script-sees-unnoticed-edit.md). |

A job that names its environment with `--snapshot` no longer gets the first warning either (`TestAHiddenQuotaIsNoWarningToAJobWhoseEnvironmentIsSaved`), unless the launch cannot tell which environment it runs.

**Tests.** `TestAHiddenQuotaIsNoWarningToAJobWhoseEnvironmentIsFrozen` and `TestTheManualsFirstJobReadsItsEnvironmentAndCodeOnce`.
