# After `start`, a dead mount gave the script errors, and `stop` exited 0
Case: `clients2-dead-mount-stop-exits-0`. Section: 8. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** The mount process was killed, the script's `os.walk` counted 0 of 6 files, and the job exited 0.

**Cause.** A mount's death was judged once, by the ranks of that moment. Nothing is behind a dead mount to hear later calls.

**Fix.** The launch knows who can name its prefix. After `start`, or with a command that is no launcher's line, a host that is up at the end without its cache fails the job. That fails some jobs in which nobody came. With a launcher's line, an idle host's loss still fails nothing.
`treecache node` is unchanged: its ranks come by `exec`, which refuses a dead mount.

**Test.** `TestACacheThatDiedWithNoRankFailsTheJobIfOthersCouldHaveComeForIt`, seen to fail without the fix.

**Tried and wrong.** I considered having the lifeline answer for the dead front, and note each call. It could not see the calls that the front had taken with it, nor help once the whole node is killed, and it could hang ranks.
