# A user who has seen a prefix in use can make it on a machine that lacks the owner's directory
Case: `seen-prefix-runs-strangers-program`. Group: `strangers`. Status: open.

**Found by** the developer (a model) who fixed [`saved-prefix-path-runs-strangers-program`](saved-prefix-path-runs-strangers-program.md), of which it is the rest.

**Why it is open.** `ps` and `/proc/mounts` show the prefix to whoever is on the machine during the job. Without root, a node has no local directory in which only one user can create names, so after a reboot or on another node nothing holds the name. A site installation's `/treecache` is not affected.

**Attempt.** A launch with a prefix of its own now [refuses a host on which the name has been made](names-spare-base-runs-strangers-program.md). That does not help any other use of the saved path, nor against a user who owns the base and makes the name only after the start. To refuse every base of another user's would close the latter, but then an empty directory would stop every launch again.

**Test.** `testbed/known/testdata/seen-prefix-runs-strangers-program.sh`.
