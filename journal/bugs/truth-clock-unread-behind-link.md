# Storage's clock was not read behind a symlink, or on slow storage

Case: `truth-clock-unread-behind-link`. Section: 3. Status: fixed.

**Found by** an independent tester (a model) of whether answers are true.

**How it showed.** With a server 10 s behind, a file that was rewritten after the start gave its new bytes.

**Cause.** Paths were probed unresolved, and a probe that took over 2 s was taken to show that all clocks agree.

**Fix.** The resolved paths are probed, each mount for up to 10 s. A lag is bounded by the time at which `mkdir` returned, and the instant waits out the doubt in that
bound, so a lag of under a second shows with whole-second stamps too. A clock that does not answer counts as a day behind, and the launch says so.

**Test.** `TestClockIsReadBehindALinkAndOnSlowStorage`, seen to fail without the fix. `TestClockThatDoesNotAnswerIsNotTakenToAgree` covers the rest.

Whole seconds were later tried on real processes, with clocks 0.3, 0.6 and 0.9 s behind. A rank rewrote a file as its first act, and all 36 launches gave an error for it.
