# A script whose line has `{treecache-exec}` finds no input on a login node, and the job exits 0
Case: `marked-script-on-login-node-finds-no-input`. Group: `past-the-cache`. Status: refused.

**Found by** the developer (a model) who refused [other scripts there](noatime-everywhere-finds-no-input.md). The manual of 57faf446 already said that nothing happens.
An independent tester (a model) then found the same on one of the job's hosts, if the cache could not start there.

**Cause.** A line with the mark counted as a launcher's, such as `ssh HOST {treecache-exec} PROGRAM`, and a launcher may run on a machine with no cache. But a task farm's own script can use the prefix too.

**Refused since.** Beside the launchers whose lines are parsed, only `ssh`, `aprun` and `jsrun` may do that. The last two are run from machines outside the job by design.
Any other command that is given the mark waits for the cache of its own host, and is refused if that has none. A farm that uses the prefix only in its tasks must now run on a host too.

**Not built.** To refuse only a shell script would leave the bug to a farm in Python or C. To bring back the watch on access times would fail the job only at its end, and not at all where `/tmp` is `noatime`.

**Tests.** `TestOnlyALaunchersLineRunsOnAMachineThatIsNoneOfTheHosts` and `TestAFarmThatIsGivenTheMarkRunsOnlyWhereItSeesThePrefix`, both seen to fail.
Eight older tests used the mark to keep a command running on the login node. They now put a mock `aprun` before it, and assert what they did.
