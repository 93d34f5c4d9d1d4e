# On slow storage, a rank that goes down a tree gets EIO from a call that has waited only 3 s, because its earlier calls are counted against it
Case: `core-earlier-calls-use-up-deadline`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: needless error
- Promise: C11: each system call has the deadline, and the cache gives up after 25 or 26 s of it.
- Trigger: Storage takes 1.2 s for a call. One rank makes an `lstat` for each level of a path, as `realpath` does.
- Shows: Seven calls succeed, and the eighth gives EIO after about 3 s, which fails the job. The control, which rests 3 s after every third call, passes. 2 of 2 runs; the control passed each time.
- Cause: front/mount/deadline.go:callBegan takes any slow lookup that `leadsTo` the inode, within 2 s, for part of the same call, whichever call or process made it.
- A fix to try: Compare the caller and its call's path, as is done for symlinks.
