# A slow link on the root gives healthy nodes `EIO`: in a job of 3 the root seldom steps back

Case: `recovery-slow-root-link`. Section: 10. Status: open.

**Found by** an independent tester (a model) of recovery from faults.

**How it showed.** With the root's link at 8 Mbit/s, 12 of 32 reads on the other two nodes gave `EIO`.

**Cause.** There were two. The root asks both peers for a speed test at once. Each pads its one fast link, which leads to the other, and took what it received for a full downlink. And while storage's bytes crawl in, nothing is delivered, so nothing starts the comparison.

**Fix.** Padding that comes in no longer counts as traffic. A root whose reads crawl [gives way as a trial](recovery-slow-storage-path.md), and has others avoid it for 20 s.
The case now passes at 4 to 20 Mbit/s. It stays open for its form with 3 nodes at 2 Mbit/s, which failed in one run of one.

**Test.** `TestPaddingShowsThatALinkHasRoomAndSparesAnIgnoredPeer`, and the `reads-hang` scenario.

**Tried and wrong.** With the trial alone, calls took up to 23 s, and failed at 4 Mbit/s. The former root was still a keeper, while the reads that it had begun filled its link.
