# After the loss of a node with a large cache, one pass in order gave EIO on healthy nodes

Case: `lost-large-node-fails-one-pass`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Eight nodes had 40 MiB and one had 640, which was killed. Six or seven of the others got `EIO`. It was new with [shares by room](../unequal-caches.md), and in no release.

**Cause.** The root paced its readers by each node's room for its share. But the lost node's items had fallen back to the small nodes.

**Fix.** The root paces readers by the smallest cache, as it did before. In a weighed job it also waits for a node from as far behind as all caches together allow, since such a loss sets slow nodes back. The case was then right 6 times of 6.

**What failed.** Going by the smallest only once a large node was silent passed 5 runs of 6. Always going by the smallest, but with the short reach that goes with it, passed 1 of 6, though the simulated test passed. Neither trial was committed.

**Test.** `TestOnePassInOrderOutlivesTheNodeWithTheLargestCache`. It does not show the need for the reach, which only the case does.
