# A mount that only the planner had delayed the launch, and stopped the root from ever handing over

Case: `proof2-login-mount-disables-handover`. Section: 3. Status: fixed.

**Found by** an independent tester (a model) of the first fixes of the root's proof.

**How it showed.** With a `PATH` entry on a login node's own mount, ranks started 5 s late, and a later failure of the root's storage moved nothing.

**Cause.** The fix of `truth-root-lacks-mount` made that mount lost on every node. The root retried its pin, and then waited for it for good, watching no other.

**Fix.** Pins on a mount that the root has never had are left out, and it stops waiting for one if no member has it either. A memory on such a mount still costs its 5 s
of patience.

**Test.** `TestAPinOnStorageThatTheRootHasNeverHadHoldsNothingUp`, seen to fail without the fix. Only the case covers the handover.
