# A host that does not share the user's home cannot tell whose job file comes through a pipe
Case: `piped-job-file-with-no-home`. Group: `strangers`. Status: open.

**Found by** the developer (a model) who fixed [`piped-job-file-unchecked`](piped-job-file-unchecked.md), of which it is the rest.

**Why it is open.** Such a host has nothing of the user's to check a signature by, and the file's writer chooses all that is in it. The bytes that a stranger can write are the same as those that the user's own `plan` could have written, and the pipe hides the file's owner. So such a host must take both or neither.

**Attempt.** A build that takes neither refused the case's file, and also the user's own, which starts today (one run of each). That would stop every piped launch on hosts with homes of their own, which is what the pipe is for, so it was not kept.
To copy `~/.local/state/treecache/jobs` to those hosts turns the check on.

**Test.** `testbed/known/testdata/piped-job-file-with-no-home.sh`.
