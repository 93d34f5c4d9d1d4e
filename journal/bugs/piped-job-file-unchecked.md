# A node that read its job from a pipe joined a colleague's job
Case: `piped-job-file-unchecked`. Group: `strangers`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** The colleague had replaced the job file in a project's directory.

**Cause.** A pipe shows no owner.

**Fix.** `plan` signs the job's key with a secret in the user's home, and a node checks that for a piped file. [A host without the secret](piped-job-file-with-no-home.md) cannot, and refuses it.

**Cost.** Each node that reads a pipe walks to one symlink in the home: about five lookups, or 50,000 at 9,600 nodes. It fails if the home stalls for 5 s. `run` is not affected.

**Test.** `TestANodeJoinsOnlyItsUsersJobThroughAPipe`. Each failed without the fix.

**Runs.** The case is right 5 of 5.
