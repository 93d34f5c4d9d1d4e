# After `mv FILE.orig FILE`, `prune` removed a version that was current a moment ago

Case: `operator4-prune-after-link-moved-back`. Section: 2. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools, and of two users on one node.

**How it showed.** A job ran on a version that had been rolled back to for a while. The old link was moved back, `prune` removed that version, and the job got `EIO`.

**Cause.** A link counted as set by hand only if it had been made after its version. A rename keeps that time.

**Fix.** It also counts if it changed over 10 s after its version. Within those seconds the week can be that much short. A save that is as slow only puts pruning off.

**Test.** `TestALinkThatIsMovedBackStartsTheGraceAnew`, seen to fail without the fix.
