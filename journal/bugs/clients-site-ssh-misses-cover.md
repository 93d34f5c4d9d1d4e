# With `job_container/tmpfs`, a worker that came by `ssh` missed a directory in place
Case: `clients-site-ssh-misses-cover`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** It read and wrote live storage.

**Cause.** Covers were made only in the job's namespace.

**Fix.** They are made in the machine's too, where a process of the user's walks to the directory. At first the machine's cover stayed after the launch: a gate had spread to it, and the unmount took that. All gates now go first.

**Test.** `TestACoverIsSeenOutsideTheJobsOwnNamespace`. The case was right 5 times of 5.
