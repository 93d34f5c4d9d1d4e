# If a shell is under /treecache when the package is removed, the view stays for good, and later mounts are writable there
Case: `site-removal-leaves-writable-view`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Kind.** A broken removal, in plain use. It is new since the view keeps entered binds.

**Promise.** O14 and S20. centre.md: removal "stops the service and removes `/treecache`". B5 outside jobs.

**Trigger.** Staff remove the package, with no job running, while a user on a login node has a working directory under `/treecache`. The case sends the service SIGTERM and runs `rmdir`, as `packaging/before-removal` does; it does not run dpkg or systemd.

**How it shows.** The view outlasts that user's logout, and `before-removal` hides the error. A file system that is mounted later, as by an automounter, is writable under `/treecache`, and `rm` there deletes a real file. 3 of 3 runs; with the shell elsewhere it is right, 2 of 2.

**Cause.** `view.unmount` (`attach/site/view.go`) leaves entered binds to "the next service", and none comes.

**Fix.** `before-removal` detaches the view, unless a job's mounts lie over it.

**Test.** `TestAViewThatIsInUseFollowsWritableOnAndGoesWithThePackage` failed without the fixes, at its first check. The case is right in 5 of 5 runs, once amended to run the real `before-removal` in place of its imitation.
