# At a centre, a process with another group than its job cannot enter the prefix

Case: `centre-other-group`. Section: 6. Status: limit.

**Found by** an independent tester (a model) of a centre's installation.

**How it showed.** Under `sg project`, `test -e` found no file under `/treecache`, and the job exited 0. So it did by `ssh` into a job that was submitted under `sg`.

**Cause.** Without `allow_other`, the kernel admits only the mount's user and group. It refuses others before any request is made, so neither the front nor the holder hears of it.

**Why it stays.** The kernel either admits one user with one group, or leaves the check to modes that the user's own process supplies. With `allow_other`, the user could show root or another user any bytes, or hang root's daemons.

**Attempt.** Commit 1cbbe151 put an overlay on the prefix, with a top directory that only the job's user can pass. It was ported only far enough to be checked with two users and root, and the next commit removed it.

| caller | without the overlay | with the overlay |
|---|---|---|
| the user under `sg` | `EACCES` | reads |
| root or another user, by the path | `EACCES` | `EACCES` |
| root, by `/proc/PID/cwd` | `EACCES` | **reads** |
| another user whom root starts in that directory | `EACCES` | **reads** |
| root's `stat -L /proc/PID/fd/7`, and new lookups by either, while the user has stopped the cache | `EACCES` | **still waits after 3 s** |

So any user could hang a daemon of root's that looks at open files. The other user could not get in unaided.

**In part.** A `treecache run` or `start` that is itself under another group now does without the installation, and so has a prefix that it can enter: `TestALaunchUnderAnotherGroupHasAPrefixThatItCanEnter`. No command shows an `sg` further inside a script.

An independent tester (a model) ran the script, which showed the bug, and agrees by reasoning that this is a limit.
