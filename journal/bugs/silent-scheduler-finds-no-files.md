# Under a scheduler that names no host file, ranks on other hosts find no input, and the job exits 0
Case: `silent-scheduler-finds-no-files`. Group: `past-the-cache`. Status: open.

**Found by** the developer (a model) who fixed [`unlisted-scheduler-finds-no-files`](unlisted-scheduler-finds-no-files.md), of which it is the rest. It showed in the one run made.

**Why it stayed open.** Nothing tells such a launch from one that is meant for one machine. `--hosts` avoids it.

**Tried and failed** in fe17beea: with no scheduler and no `--hosts`, a command with `{treecache}` was refused. The case was right in its one run, but `treecache run -- ls {treecache}DIR` on a workstation was refused too. It also missed a program that builds its paths from `$TREECACHE_PREFIX`, by the code.

**Test.** `testbed/known/testdata/silent-scheduler-finds-no-files.sh`.

**Why it is a limit.** The launch has no job, no host file, and a command that is no known launcher. All that treecache is given is then the same as for a script that stays on this machine, and no process of ours runs on the others. Any refusal or failure would hit both.

**Checked.** An independent tester (a model) saw it in one run of the script, and agrees by reasoning that it is a limit.
