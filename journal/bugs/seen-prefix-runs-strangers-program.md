# A user who has seen a prefix in use can make it on a machine that lacks the owner's directory
Case: `seen-prefix-runs-strangers-program`. Group: `strangers`. Status: limit.

**Found by** the developer (a model) who fixed [`saved-prefix-path-runs-strangers-program`](saved-prefix-path-runs-strangers-program.md), of which it is the rest.

**Cause.** `ps` and `/proc/mounts` show the prefix to whoever is on the machine during the job. Without root, a node has no local directory in which only one user can create names, so after a reboot or on another node nothing holds the name.

**Attempt.** A launch with a prefix of its own now [refuses a host on which the name has been made](names-spare-base-runs-strangers-program.md). That does not help any other use of the saved path, nor against a user who owns the base and makes the name only after the start. To refuse every base of another user's would close the latter, but then an empty directory would stop every launch again.

**Test.** `testbed/known/testdata/seen-prefix-runs-strangers-program.sh`.

**Why no check can close it.** A saved path is used when none of our code need run, so only the rights on its directories can protect it. On a node that the user has never been on, the user owns nothing local, and whatever they can create there another user can create first.
That leaves a directory that root provides, or shared storage. The first is the site installation, or a `--tmp-dir` that a prolog makes for each user where others cannot write. `/run/user/UID` is one only where a login session makes it.
The second is safe, but has every node ask storage on its walks to the prefix, and hang when storage does. That breaks promise 3 for all jobs.

**At a site it is ended.** `/treecache` was never affected, and every other prefix there is now in [a directory that root provides](../site-prefixes.md). `TestAtASiteNoOtherUserCanMakeAPrefixThatTheyHaveSeen` has a second user try five kinds of prefix on three machines.

**What is left** is a machine with no site installation, where the script still shows the bug, and a `--dir` that the user gives to `node` or `local`, which is the prefix's place by their own choice.
Nothing in a command shows that a path will be saved, so a refusal would have to stop every launch on such a machine.

An independent tester (a model) ran the script, which showed the bug, and agrees by reasoning that this is a limit.
