# Items that missed their second copy while links were uneven never got it
Case: `core2-short-copies-never-mended`. Section: 10. Status: open.

**Found by** an independent tester (a model) of the core.

**How it showed.** With data at 25% of the caches, one reboot long after the links had recovered cost 5 to 10 of 32 files a fetch. With `--max-fetches 1` they gave `EIO` for good.

**Cause.** There were two. A node with a slow link declines copies for 20 s, but short items were tried again for only 6 s. And when the second copy of an item with no fetch left
was forced out by another's first, nobody was told.

**Fix.** A keeper notes the items that a live node has passed over, and places those that are still short again after 22 s. A vital second copy that gives way is placed again, as lesser ones were.

**Test.** `TestCopiesThatSlowNodesDeclinedAreMadeOnceTheyAreWellAgain`, seen to fail without either half.

**Tried and wrong.** With the first half alone the default setting passed, and `--max-fetches 1` still lost 4 files of 32.

**Still open.** The case then passed four times, and failed once at 3ed7996: 4 of 32 files were fetched again, with no error. A lead, untried: only a node that already holds a copy notes a decline.
An item whose earlier keepers all declined, before it had a holder, is short and is never noted.
