# A snapshot is a symlink to self-contained versions

## The problem

Two needs pull apart. Someone who writes `--out FILE` expects to `cp FILE`. And jobs that use the
earlier snapshot must carry on through a new save. A job reads the snapshot under the live rule, so
anything that moves the file's change time makes its unread ranges ESTALE. Holding a descriptor does
not help: the check is of the change time, and the root can be replaced mid-job.

## Options

These were settled by reasoning. Only the last was built.

| layout | `cp FILE` works | jobs carry on | a new save writes | why not |
|---|---|---|---|---|
| one file, renamed over | yes | no | all | losing a link stamps the old inode |
| one file and a hidden hard link | yes | no | all | the same: the link count still falls |
| one file and a hidden twin | yes | yes | all, twice | doubles the space from the first save on |
| a manifest and shared packs | no | yes | what changed | a copy silently lacks its data; packs fragment, and need counting before removal |
| **a symlink to whole versions** | yes | yes | all | `mv` to another directory and `cp -a` take only the link |

The price is a full-size file for each version. It is small beside what a new save must do anyway: for
the 40,000-file stack, 1.9 GB copied in large pieces against some 85,000 lookups and stats. Chunks with frames
of their own are copied still compressed. On local disk a 1.9 GB conda environment took 6.0 s and 57 CPU
seconds the first time, and 2.8 s and 12 the second. Copying also checks every frame, so damage is
repaired and not inherited.

## The label: two wrong guesses

The launcher reads the header to say how old the snapshot is. The first full run then showed two
fetches of one range with no fault, since the root read that range again. With three root failures it
would have been four.

1. A copy of the header went to the end of the file, in a range of its own (1d66cda). The count stayed at 2. I
   blamed a second reader of the label, which did exist, but fixing that was not enough: the live view reads
   ahead to the end of a file.
2. Nothing reads backwards, so the copy now comes first, and a job starts at 1 MiB (6e3a117). The count is 1.

It costs a 1 MiB hole, and the manifest is now checked by the nodes as they start, not before.

## Small caches gave errors

Files share ranges, and a program takes directories in its own order. So a range is wanted at several
distant times, and if the job's caches cannot hold the snapshot, it can use up its three fetches. Full `stack`
(1.9 GB stored), 256 MiB a node, on a very busy machine:

| nodes | before | after d251970 |
|---|---|---|
| 8 | 808 failed reads | none, 3,872 storage operations |
| 1 | 8,451 failed reads | none in the 90 s allowed, but unfinished, at 46,397 operations |

Refusing such a launch would be wrong, because an import reads a small part of a large snapshot.
Aligning every directory to a range would multiply the size. So a file whose range is out of reach is read
from live storage, if its inode and change time show that it is the file that was saved. Damage does not
take that path, or nobody would learn of it.
