# After an upgrade, every `treecache run` of a job that had used `treecache start` failed
Case: `tools-upgrade-breaks-started-job`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** "dial unix ... runs.socket: no such file or directory", status 1. It was new since 3cbe8d6.

**Cause.** The new `run` signs in at a socket that an older cache lacks.

**Fix.** A `run` or shim that finds a running cache of another build executes that build (`launch/build.go`). That needs no site installation.

**Test.** `TestStepsKeepTheirCacheWhenTheProgramIsUpgraded`, on a host and on a login node. An upgrade under a shim was not run. The case is right 5 of 5.

**Cost.** Each step reads one page of both programs.
