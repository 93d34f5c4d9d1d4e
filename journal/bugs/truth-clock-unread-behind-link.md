# Storage's clock was not read behind a symlink, or on slow storage

Case: `truth-clock-unread-behind-link`. Section: 3. Status: fixed.

**Found by** an independent tester (a model) of whether answers are true.

**How it showed.** With a server 10 s behind, a file that was rewritten after the start gave its new bytes.

**Cause.** Paths were probed unresolved, and a probe that took over 2 s was taken to show that all clocks agree.

**Fix.** The resolved paths are probed, each mount for up to 10 s. A lag is bounded by the time at which `mkdir` returned, and the instant waits out the doubt in that
bound, so a lag of under a second shows with whole-second stamps too. A clock that does not answer counts as a day behind, and the launch says so.

**Test.** `TestClockIsReadBehindALinkAndOnSlowStorage`, seen to fail without the fix. `TestClockThatDoesNotAnswerIsNotTakenToAgree` covers the rest.
