# At a site, only one of a frozen job's four parallel launches ran
Case: `parallel-frozen-steps-refused`. Group: `first-week`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Three launches exited 1, and plain `wait` hid that.

**Cause.** Each saw `/treecache` free, and planned for it. One got it.

**Fix.** That of [`readme-job-refused-with-own-build`](readme-job-refused-with-own-build.md).

**Test.** `TestFrozenLaunchesThatDoNotGetTheCentresPrefixRunByTheirOwn`, which failed without the fix. The tester's script was not at hand.
