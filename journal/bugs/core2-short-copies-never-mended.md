# Items that missed their second copy while links were uneven never got it
Case: `core2-short-copies-never-mended`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of the core.

**How it showed.** With data at 25% of the caches, one reboot long after the links had recovered cost 5 to 10 of 32 files a fetch. With `--max-fetches 1` they gave `EIO` for good.

**Cause.** There were two. A node with a slow link declines copies for 20 s, but short items were tried again for only 6 s. And when the second copy of an item with no fetch left
was forced out by another's first, nobody was told.

**Fix.** A keeper notes the items that a live node has passed over, and places those that are still short again after 22 s. A vital second copy that gives way is placed again, as lesser ones were.

**Test.** `TestCopiesThatSlowNodesDeclinedAreMadeOnceTheyAreWellAgain`, seen to fail without either half.

**Tried and wrong.** With the first half alone the default setting passed, and `--max-fetches 1` still lost 4 files of 32.

**It came back.** The case then failed at 3ed7996. The lead was that a node which takes an item last does not see the keepers before it decline. That was real, and now every item that is newly short is
placed again after 22 s (`TestItemsThatOnlyTheirLastReplicaTookGetTheirSecondCopies`, seen to fail). But the case still failed in 8 runs of 10.

**The other cause.** A log of placements showed first copies leaving the root while other keepers had room. Those keepers had said that they were busy, which counted as being full, so the next round forced room.
The root is never busy, since its own copies cross no link, so it was the one to force out another item. A round in which busy keepers take the copy now comes before the one that forces
(`TestNoFirstCopyGivesWayWhileReplicasThatAreBusyHaveRoom`, seen to fail). The case then passed five times of five.
