# Under a scheduler that names no host file, ranks on other hosts find no input, and the job exits 0
Case: `silent-scheduler-finds-no-files`. Group: `past-the-cache`. Status: open.

**Found by** the developer (a model) who fixed [`unlisted-scheduler-finds-no-files`](unlisted-scheduler-finds-no-files.md), of which it is the rest. It showed in the one run made.

**Why it is open.** Nothing tells such a launch from one that is meant for one machine. `--hosts` avoids it.

**Test.** `testbed/known/testdata/silent-scheduler-finds-no-files.sh`.
