# A slow link on the root gives healthy nodes `EIO`: in a job of 3 the root seldom steps back

Case: `recovery-slow-root-link`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of recovery from faults.

**How it showed.** With the root's link at 8 Mbit/s, 12 of 32 reads on the other two nodes gave `EIO`.

**Cause.** There were two. The root asks both peers for a speed test at once. Each pads its one fast link, which leads to the other, and took what it received for a full downlink. And while storage's bytes crawl in, nothing is delivered, so nothing starts the comparison.

At 2 Mbit/s there were three more. The root's mount answered in 0.5 to 1.5 s, which was too slow for a trial and too quick for a handover. Its heirs' replies missed their half second. And a root that handed over for its mount, or was voted out, stayed a parent and a keeper.

**Fix.** Padding that comes in no longer counts as traffic. A root whose reads crawl [gives way as a trial](recovery-slow-storage-path.md), for which its mount and its heirs have 4 s to answer.
Every root that hands over is avoided for 20 s, and so is one whose reads go on for 4 s after it was replaced. That is the cost: a root whose mount alone has failed now also takes no new copies for so long.

**Test.** `TestPaddingShowsThatALinkHasRoomAndSparesAnIgnoredPeer`, the `reads-hang` scenario, and three that were seen to fail: `TestASuccessorIsFoundThoughItsWordIsSlowToCome`, `TestARootThatHandsOverIsAvoided` and `TestAFormerRootWhoseReadsGoOnIsAvoided`. Only the case shows the mount's longer limit.

**Tried and wrong.** With the trial alone, calls took up to 23 s, and failed at 4 Mbit/s. At 2 Mbit/s, avoiding every root that hands over failed in 2 runs of 2, and with the heirs' longer limit in 3 of 6.
With the mount's too, 6 of 6 passed, but a call took 24 s where the root was voted out. With all of it, the slowest call in 9 runs took 15 s.
