# With `/tmp` and `/dev/shm` both `noatime`, a script on a login node finds no input, and the job exits 0
Case: `noatime-everywhere-finds-no-input`. Group: `past-the-cache`. Status: refused.

**Found by** the developer (a model) who fixed [`noatime-login-finds-no-input`](noatime-login-finds-no-input.md), of which it is the rest. It showed in the one run made.

**Why it stayed open.** No access time shows the use, and the launch only warns. To refuse would stop right scripts too.

**Refused since.** [No script runs outside the job's hosts](../scripts.md), right ones included, and the watch on access times is deleted.

**Test.** `TestOnlyALaunchersLineRunsOnAMachineThatIsNoneOfTheHosts`.
