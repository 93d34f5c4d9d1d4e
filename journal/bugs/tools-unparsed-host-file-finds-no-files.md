# If the host file of LSF or a like scheduler does not parse, `run` caches on one host only; ranks elsewhere find no input, and the job exits 0
Case: `tools-unparsed-host-file-finds-no-files`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** With a host named `r1-r2`, the launch was not refused, and a rank did 0 cases.

**Cause.** The error of parsing the file was dropped.

**Fix.** Where it does not parse, the check counts the distinct first words of its lines. To do so always took `h:2` and `h:4` for two hosts, and `n[1-2]` for one.

**Test.** `TestOnlyAnotherSchedulersJobOfSeveralHostsIsRefused` failed without the fix. The case is right 5 of 5.
