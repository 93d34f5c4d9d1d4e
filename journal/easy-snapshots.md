# What kept a saved snapshot from being the easy way to start a large job?

Only a snapshot gets under storage's floor of one operation a file, and only a snapshot outlasts a `conda create` beside the job.
It is safe to use if it is saved again at each submission. Three things stood in the way.

## Saving again wrote everything again

The tree was 40,000 files of 3 GB, on the stand-in at 2,000 operations a second, saved by an ordinary user on a shared machine.
The snapshot, of 955 MB, was on a local disk, so its reads and writes are not among the operations.

| save | seconds | CPU seconds | operations | written |
|---|---|---|---|---|
| the first | 66.4 | 64 | 129,779 | 955 MB |
| unchanged, before | 27.0 | 13.3 | 47,552 | 955 MB, and the old version stays for a week |
| unchanged, now | 25.3, 25.0 | 7.3, 7.7 | 47,552 | an empty draft |

The guess was that time was being wasted. It was not: the operations take 23.8 s, and each name must be asked about, since nothing else shows that a file was rewritten.
The waste was space. Ten submissions a day kept 70 copies.

| option | outcome |
|---|---|
| a new version that refers to the old one's frames | needs a new format, and `cp` would no longer copy a snapshot |
| keep the version without reading it | saving again would no longer repair damage |
| **keep the version, and check its sums while the stats are under way** | chosen: it reads the snapshot once, and decodes nothing |

Every stored attribute must agree, and not only those that `diff` reports, so ranks see just what a new version would show. A changed directory shows before any file is asked about, and the save then goes on as before.
A version that is kept gives nobody anything new, so its files' ACLs are not checked again, which would cost two operations each.
One changed file still writes a whole version.

## Each new version lost the trace

A trace was named by the program and the version, in a memory that was named by the live trees. On four machines at 059a3f7, the full stack took 35.5 s from a snapshot with no trace, and 26.7 with one.

| option | outcome |
|---|---|
| store the trace in the snapshot | a tree has many programs, and a version cannot be written |
| a directory of traces beside the memories | one more thing to pin, expire and shield from stalled storage |
| **name the memory by its trees, live or saved, less the project directory** | chosen. A new project directory now also finds the environment's content remembered |

A project that holds its own venv stays in the name, or all projects on one base Python would share a memory.
A trace may now name another project's files. Those are left out when it is read, since a gate among them would never be reached.

Four ranks imported PyTorch from a new snapshot, four times each. The machine was too busy to time them, so these are FUSE requests, the warmer's included.

| trace | requests |
|---|---|
| none | 12,076 to 12,451 |
| of an earlier launch of the snapshot | 11,361 to 11,628 |
| of a live launch in another project directory | 11,361 to 11,415 |

There are two costs, neither timed. Two projects whose `train.py` load different parts of one environment now replace each other's trace.
And a snapshot launch with `--software .` opens the manifests of what live launches remembered of the environment.

## Nothing led users to a snapshot

The end report now prints both lines. Storage's calls would be the simplest measure of the gain, but they include input. So it counts the names that were fetched in each environment.
The threshold is a judgement: 8,000 names cost usual storage 4 s in every launch.

The lines are not rows of `advice`, whose text is split and trimmed. A word with a control character is written as `$'...'`, so that it can neither forge a line of the log nor act on a terminal.
A quote in it is `\x27`, so a shell without that syntax gets a wrong word, but never a command.

## A later check, as a user

A real conda environment of 47,716 files was on the stand-in. Saving it took 98 s and 164,000 operations, and saving it again 34 s and 65,000.
A launch of that snapshot from another project directory followed the live launch's trace: its ranks made 116 lookups, against 12,562.
The live launch, of PyTorch on two nodes, cost 12,800 operations and stayed under the threshold, so it was not advised.
Saving again was slow where storage is distant, which [many-small-files](many-small-files.md#saving) mends.
