# A shared snapshot drops a right to execute that an ACL gave, so the job runs the next program on `PATH` and exits 0
Case: `tools-shared-save-drops-execute-right`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: wrong answer (borderline: the manual says "A snapshot does not keep ACLs", yet a private one keeps this right)
- Promise: M7, I1
- Trigger: a program of mode 744 with `setfacl -m u:USER:rx`; `save --public`, which gives no warning.
- Shows: the job ran `demo` for `real`. 3 of 3; the control (a private save) is right.
- Cause: save/readers.go:checkNode clears `Granted`, and checks only the right to read.
- A fix to try: mark such a file so that the job asks storage for its own rights, as for files that the saver could not read.
