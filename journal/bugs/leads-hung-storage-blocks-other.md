# One hung file system gives EIO for files on another, which is well

Case: `leads-hung-storage-blocks-other`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) who followed up earlier leads.

**How it showed.** 80 readers waited on one mount, and a small read on another failed after 25 s.

**Cause.** Hung calls kept all of the queue's places.

**Fix.** If calls to other mounts fill the queue and none has ended for a second, what ranks want goes past it, two at a time for each mount.

**Test.** `TestAFileSystemThatHangsDoesNotShutOutAnother`, seen to fail.

**Tried and wrong.** Without the second's standstill, a mount that was only busy would have kept another to those two calls.
