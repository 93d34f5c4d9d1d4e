# A host that does not share the user's home cannot tell whose job file comes through a pipe
Case: `piped-job-file-with-no-home`. Group: `strangers`. Status: refused.

**Found by** the developer (a model) who fixed [`piped-job-file-unchecked`](piped-job-file-unchecked.md), of which it is the rest.

**Why no check can mend it.** Such a host has nothing of the user's to check a signature by, and the file's writer chooses all that is in it. The bytes that a stranger can write are the same as those that the user's own `plan` could have written, and the pipe hides the file's owner. So such a host must take both or neither.

**First attempt.** A build that takes neither refused the case's file, and also the user's own, which started before (one run of each). That would stop every piped launch on hosts with homes of their own, which is what the pipe is for, so it was not kept.

**Refusal.** It was built again and kept, since the other choice is a hole, and the remedy is to copy one symlink. The error names that, and `--job FILE`.

**Cost.** A user with no home at all cannot pipe a job. The rig in `testbed/known` ran piped jobs as such a user, and now gives them a `HOME`.

**Test.** `TestAHostWithNoSecretRefusesAPipedJobUntilItIsCopied`, which also follows the remedy. It failed without the refusal, and passed 20 of 20 with it.
