# `mpirun`'s ranks ran a preloaded library from live storage, and each searched storage

Case: `last4-fork-agent-loads-live-code`, and `last4-fork-agent-searches-storage`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of the last fixes.

**How it showed, and its cause.** See [the fix that caused it](launch4-spawn-beyond-hosts-runs-nothing.md).

**Fix.** That is undone.

**Test.** None: the code is as it was.
