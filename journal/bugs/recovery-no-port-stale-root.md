# A node that could not be dialled never heard of a new root
Case: `recovery-no-port-stale-root`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of recovery.

**How it showed.** After the root crashed, the ranks of a node whose port was taken got `EIO` for good.

**Cause.** The ledger's rounds come over links that others dial. The only other news came when a link opened, and all of this node's were open already.

**Fix.** A node that hears of a new term tells every peer that has dialled it. That costs one small message on each open link for each election.

**Test.** `TestANodeThatCannotBeDialledHearsOfANewRoot`, seen to fail without the fix.
