# From a shared snapshot, a changed directory that an ACL opens to the user gives `EACCES`, so the job runs other code, finds no input, and exits 0
Case: `tools-changed-licensed-directory-looks-empty`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: wrong answer
- Promise: I7 (from storage, or `ESTALE`), C12 (`EACCES` only where a mode or ACL explains it), M7
- Trigger: a shared stack has a licensed directory (mode 700 plus `setfacl -m u:USER:rx`) that its saver cannot read; after the save it gains a README. No fault.
- Shows: expected the files or `ESTALE`; `PATH` led on to another program, a glob was empty, and the job exited 0. 3 of 3; the control (no new file) is right.
- Cause: image/node.go:Lookup swallows the `ESTALE` of `child.live` ("saved attributes still do for a stat") and returns the saved entry, which has no `Granted`. The kernel then denies by mode, so no call ever meets the `ESTALE` (read; matches the control).
- A fix to try: return the `ESTALE` from Lookup, unless the saved mode shows that no ACL can have let this user in (group bits 0, and no NFS 4 ACL), or lets them in by itself.
