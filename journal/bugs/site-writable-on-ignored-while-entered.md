# `writable-on` does not take effect while any shell is under /treecache, and the remedy that `doctor` gives does nothing
Case: `site-writable-on-ignored-while-entered`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Kind.** A setting is ignored, in plain use. It is new since the view keeps entered binds.

**Promise.** S2 (writable on `writable-on` nodes), and centre.md: after a change, restart the service.

**Trigger.** Staff add `writable-on = login` and restart the view, while one user has a working directory under `/treecache` there.

**How it shows.** Every user gets `EROFS`, also after a second restart, which is the remedy that `doctor` prints. 3 of 3 runs; with that shell elsewhere it is right, 2 of 2.

**Cause.** `unmount` keeps the entered bind, `bind` accepts it, and `restrict` (`attach/site/viewflags.go`) only ever sets flags.

**Fix.** On such a node, the view lifts `ro` from each mount whose original lacks it. One below a directory that root cannot search stays read-only.

**Test.** `TestAViewThatIsInUseFollowsWritableOnAndGoesWithThePackage`. The case is right in 5 of 5 runs.
