# Input that is a directory of symlinks was neither held for nor preloaded
Case: `history-hold-skips-links`. Section: 9. Status: fixed for links to files.

**Found by** an independent tester (a model) of the project's history.

**How it showed.** 160 ranks were released once only the links had been fetched, and 96 got `EIO` from load.

**Cause.** The root's walk ended at any symlink.

**Fix.** It follows a link to a file that the cache serves, once for each file, and counts that as input. All 160 ranks now read. A preload is larger by what its links lead to, and so may no longer fit.
Links to directories are still not followed, since one can lead to all of storage: their targets must be named too.

**Test.** `TestAPreloadFollowsLinksToFiles`, seen to fail without the fix.
