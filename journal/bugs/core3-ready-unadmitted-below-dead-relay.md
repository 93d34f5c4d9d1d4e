# A rebooted node below a dead relay said `ready` with no vote

Case: `core3-ready-unadmitted-below-dead-relay`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of the core.

**How it showed.** Two batches of reboots, each a minority, left an idle job of 26 nodes with no root for good.

**Cause.** The node asked for its vote only by way of its parent, and an idle leader makes no round that would show another way.

**Fix.** Every second request goes to another node of the top row.

**Test.** `TestANodeThatAsksForItsVoteDoesNotRelyOnOneRelay`, seen to fail.

**Tried and wrong.** A test with 26 nodes in one process passed without the fix. Its replacement was written over a file of nine other tests, which a tester noticed, and which are back.
