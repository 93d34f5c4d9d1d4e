# A test took the watch on storage above a tree in place for a node's own reads

Case: `only-root-test-counts-the-watch`. Section: 13. Status: fixed.

**Found by** CI.

**How it showed.** `TestAbsolutePathsLeadToStorageUnlessTheirTreeIsNamed` saw one `stat` each from two nodes that were not the root.

**Cause.** It allowed that of one node, and so passed only while the step was shorter than two turns of the watch. [Turns have become shorter](inplace_outage_other_code.md).

**Fix.** In place, it allows each node one `stat` a second, as documented. Reads, listings and links still count.

**Tried and wrong.** At first every step with a flag had that allowance, also those by the prefix, which watch nothing. An independent tester (a model) of the change found that too wide.
