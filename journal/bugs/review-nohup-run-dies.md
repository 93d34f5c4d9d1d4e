# Under nohup, a hang-up killed the command of `run`
Case: `review-nohup-run-dies`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of the code, by review.

**How it showed.** `nohup treecache run -- PROGRAM &` ended with 129 at a hang-up.

**Cause.** `run` caught SIGHUP in order to pass it on, so its child began with the default action. The same held for the SIGINT that a script's `&` ignores.

**Fix.** The command is started with those ignored as they were at first. They are still passed on, since it may set a handler.

**Test.** `TestAJobUnderNohupOutlivesAHangUp` and `TestTheCommandIgnoresWhatRunWasStartedToIgnore`, seen to fail without the fix.
