# On slow storage, one `execve` of a script, or one `open` of a path with `..`, passes the 30 s deadline
Case: `core-long-walk-passes-deadline`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: late call
- Promise: B3, C11. There is no second problem on the node, so X28 does not cover it.
- Trigger: Storage takes 1.2 s for a call. The script and its interpreter are each four directories deep in a tree in place; the other path goes down, up by `..`, and down again.
- Shows: Both calls succeed after 31 to 36 s at 1.2 s. The control, a plain path that is as slow, gets its error at 26 s. 3 of 3 runs; the control passed each time.
- Cause: front/mount/deadline.go:callBegan joins an earlier lookup to a call only if it `leadsTo` the present inode or was a symlink. After `..`, or when the kernel turns to the interpreter, the clock starts again.
- A fix to try: Join the same thread's slow outcomes while /proc shows the same system call.
