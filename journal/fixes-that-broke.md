# What testers found in the fixes of wrong answers

Six independent testers (models) each read a part of the fixes after a7cbcbe9, and tried to break it with that release beside it.

| the fixes of | finds | right at a7cbcbe9 |
|---|---|---|
| the disk's budget, holes, inode numbers, short reads | 7 | 4 |
| `submit` and frozen jobs | 11 | 8 |
| a job's end, a site's mounts, the ledger, securing | 4 | 4 |
| arguments that name a snapshot, locks, symlinks in place | 8 | 7 |
| the second fixes of frozen jobs, and a site's hooks | 9 | 8 |
| the third fixes | 5 | 4 |

**Where they lay.** Fixes that deleted or checked something held: the store, the ledger's checksums, securing's one walk. Most finds were in rules that guess what a word, a symlink or a directory is for.
Freezing linked directories took three designs, and each was narrower than the last ([outline](outline.md)). Arguments that name a snapshot took two ([paths-in-words](paths-in-words.md)). Each later round still found more, so treat a new guess there as a likely bug.

**Tests that are weaker.** The same testers read each test that was replaced. These lost something:

- Two checks of `F_GETLK`, which are restored since ([readers-lock-is-not-shown](bugs/readers-lock-is-not-shown.md)).
- A file on storage that compresses is no longer expected to have holes.
- The frozen tests of linked directories now link a package, or name the directory. The test of a changed library no longer counts its messages.
- `TestAHostThatCannotServeASnapshot...` accepts a refusal or a failure, by when the host reports. The bound on shells at a job's end rose from 32 to 544, with a tighter bound on time.
- The test of half a quota no longer finds the quota itself.

## The promises, at 49bea407

One tester recorded clients' calls on five nodes, for 80 s each, under mixed faults and 96 changes to files.

| launch | calls | faults |
|---|---|---|
| live | 260,567 | 33 |
| from a snapshot | 180,249 | 34 |
| with three readers | 277,127 | 37 |

No byte was wrong, and no call was late. **The checker failed all three runs all the same:**

- `F_GETLK` showed no other reader's lock, about 2,100 times. That is new, and open.
- Directories showed later attributes, and an outage above a directory in place killed ranks. Those are older bugs.
- Twice, a node that got SIGTERM under a rank with `TREECACHE_PLAIN_ERRORS=1` exited 1, where it had exited 0. Such a rank now counts as a rank ([one-word](one-word.md)).
- Six deaths of `namespace-process` had no fault aimed at them. Those that the tester looked at followed the outage.

## The fixes at the limits, after 97ab80f4

Three new testers (models) first found 22 bugs in 97ab80f4: 12 in frozen jobs, of which 10 were regressions against a7cbcbe9; 7 in task farms; and 3 in the guard's looks at a call. Five more then each read some of the new fixes, with 97ab80f4 beside them.

| the fixes of | finds | right at 97ab80f4 |
|---|---|---|
| locks, links and pipes in place; lagging clocks | 5 | 3 |
| fetching once, and replicas | 5 | 5 |
| the hold, and a node's limits | 8 | 6 |
| frozen links, later steps, and the second fixes of the guard | 4 | 3 |
| the second fixes of the hold, readers, disks and replicas | 1 | 1 |

**Where they lay.** Each wait that was made longer, so as to spend no fetch, gave an error where the slow thing never caught up: [a crawling disk](bugs/crawling-disk-fails-reads.md), or [one bad file](bugs/bad-file-stops-all-readers.md).
Freezing what symlinks lead to broke twice more, and ended by deletion: only files that an installer has linked are still frozen.
No tester has tried aaee7f01, 7ede7a69's change for lagging hosts, or [the bound on sparse files](bugs/hollow-file-ends-hold.md).

**Tests.** The testers read those that were replaced. Two had become weaker, and each has a new test beside it: the climb of a hidden caller's link, and a disk's progress by the cache's own calls. Six tests of the hold's forecasts went with those. The two tests that aaee7f01 changed cover less: none now has a package that is installed by symlinks, in place, with no site installation, or a link into conda's `envs`.

### The promises, at aaee7f01

One tester recorded 2,773,170 calls in ten runs with faults: live, from a snapshot, with readers, in a hold, over large input and while securing.
No byte was wrong, no path was falsely missing, no write got through, nothing was fetched over three times, and the slowest call took 14.6 s. **The checker failed seven of the ten all the same,** for what 97ab80f4 does too:

- Directories showed later attributes, and an outage above a directory in place killed ranks and the namespace process.
- A shuffled pass over input that outgrew the caches had one `EIO`.
- A node that got SIGTERM under a rank with `TREECACHE_PLAIN_ERRORS=1` exited 1, as the manual says, where the checker expects 0.

**Leads that were not followed.** With its `ssh` or `srun` paused, a host cannot say that it gets no orders, so a run there fails. Securing did not finish in a run with 22 elections. `Orders.Awaited` may be 24 kB a line at 9,600 hosts. Snapshots of 700,000 files have not been tested.
