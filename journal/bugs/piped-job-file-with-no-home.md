# A host that does not share the user's home cannot tell whose job file comes through a pipe
Case: `piped-job-file-with-no-home`. Group: `strangers`. Status: open.

**Found by** the developer (a model) who fixed [`piped-job-file-unchecked`](piped-job-file-unchecked.md), of which it is the rest.

**Why it is open.** Such a host has nothing of the user's to check a signature by, and the file's writer chooses all that is in it. Refusing was not tried: it would stop every piped launch on hosts with homes of their own, which is what the pipe is for.

**Test.** `testbed/known/testdata/piped-job-file-with-no-home.sh`.
