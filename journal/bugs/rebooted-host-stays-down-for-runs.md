# After `start`, runs exited 0 though a rebooted host had no cache

Case: `rebooted-host-stays-down-for-runs`. Group: `one-word`. Status: fixed.

**Found by** an independent tester (a model) of a7cbcbe9.

**How it showed.** One run ended while a host was down. It came back, and later runs found no files there by `ssh`.

**Cause.** A host that was found down was left out until it spoke, and a rebooted host has nobody to speak.

**Fix.** At each barrier, other hosts call the silent ones for half a second. One that refuses the call is asked by a shell.

**Test.** `TestAHostThatWasSilentFailsLaterRunsOnceItIsUpWithoutItsCache`.

**Cost.** While a host is down, a run whose command is no launcher ends 0.5 to 1.5 s later. One glance reaches a few hundred hosts, chosen at random, and none that only a shell can reach. `stop` asks them all.
