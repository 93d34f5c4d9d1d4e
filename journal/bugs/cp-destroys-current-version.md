# The superuser's `cp backup FILE` overwrites the current version
Case: `cp-destroys-current-version`. Group: `kept`. Status: open.

**Found by** an independent tester (a model) of 3cbe8d6.

**Cause.** Only its mode guards a version, and root ignores modes.

**Tried, by hand.** The immutable attribute is the only guard that binds root. On a local disk it stopped `cp`, but also `rm -r`, `chgrp` and the `prune` of 3cbe8d6, so it was not built in.

| tried later, by hand, as root on ext4 | result |
|---|---|
| FILE is a hard link | The version was overwritten. |
| The append-only attribute | It stopped `cp`, but also `rm` and `chgrp`. It takes root to set, and NFS has none. |
| fs-verity | The file system did not support it. NFS has none either. |
| FILE is a link to a directory | `cp backup FILE` exited 0 and restored nothing, and `cp FILE backup` failed. |
| FILE is a copy of the version | The version was safe. But each save would write and keep twice the bytes, 400 GB for an input of 200 GB, and going back or keeping a version by a symlink would have the same bug. |

**Built, and removed** (c2b48462). When the superuser saved, FILE led to a copy beside the version. Jobs read the version for as long as the copy had the same instant, and otherwise the copy, so that a restore took effect. One run each:

| | before | with the copy |
|---|---|---|
| `cp backup FILE` | The version was overwritten. | Every version was safe. |
| a save of 100 MiB, with 150 MiB free | saved | `no space left on device` |

So it fails saves that are right today. It also guards only once: after a restore jobs read the copy, and a second `cp` overwrote that. A snapshot that another user saved has no copy.

**Why it stays.** `cp` opens what FILE leads to and truncates it, and no code of ours runs meanwhile. If FILE leads to the bytes that jobs read, only storage could refuse, and shared storage has nothing that binds root.
If it does not, it is a second copy, or `cp FILE backup` saves no snapshot. `cp --remove-destination` replaces the link and is safe.

**Checked.** An independent tester (a model) saw it in one run of the script, and agrees by reasoning that it is a limit.
