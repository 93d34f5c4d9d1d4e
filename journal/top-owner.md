# The prefix's top directory belongs to the user

## The problem

Later launches were almost three times slower than before 1451a5c, and no test noticed. That commit made the mount enforce ACLs.
Linux caches the ACL of every FUSE inode but the mount's top directory. It needs a directory's ACL only if the caller does not own it.
The top showed as root's, as `/` is, so each path that an ordinary user walked under the prefix began with a `GETXATTR` request, even when all the rest was cached.
Tests and benchmarks that ran as root, or with the tree in place, never paid it.

## Options

| option | result |
|---|---|
| stop enforcing ACLs | not tried: the mount would open files that storage closes |
| show the top directory as the user's | chosen. It is the one invented attribute, and nobody keeps files in `/` |

## What it gains alone

FUSE requests for each file and node, in `TestWhatAFileCostsByThePrefix`, which reads 2,000 files twice:

| | before | after | after, for another user's files |
|---|---|---|---|
| first launch | 8.6 | 2.9 | 3.9 |
| second launch | 11.0 | 3.0 | 4.0 |
| saved snapshot | 8.9 | 3.0 | 4.0 |

f5588d3 and 3110f28 took turns on a quiet machine of 32 cores, with `tcbench local --workload stack --files 4000 --bytes 600MB --nodes 8 --compute --method live,remembered,snapshot`.
The launch from a snapshot went from 6.32, 5.85 and 5.90 s to 3.82, 3.74 and 3.78. The three launches with their set-up went from 38.5 to 26.8 s, and from 421 to 305 CPU seconds (medians).

## The test that counts

Times cannot be tested on a shared machine, so the test counts FUSE requests, peers' messages and storage's operations.
The first guess was that counts do not depend on load. That was wrong. On two cores beside six busy loops, a first launch made up to 500 more lookups on storage
(3.55 operations a file, not 3.29) and got 3.6 to 4.3 messages a file, not 3.05. The first budgets failed there in every run.
Storage's budgets now stand just under one operation a file above the quiet figure, so one more call for each file still fails the test.
