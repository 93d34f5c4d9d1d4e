# The eleventh independent check

A tester (a model) who wrote none of the changes since d0525c56 checked the promises with new seeds. The aim was [readers](readers.md), [long jobs](long-jobs.md), held launches and `treecache submit`.

In 64 launches with 732 faults and 3.9 million calls, **none of the five promises was broken**. One sentence of the manual, on long jobs, promised too much, and now names its exception.

## What is promised

The requirements, the design and [the manual](../docs/promises.md) promise the following, while nodes crash, pause, restart with an old, empty or damaged disk, or are cut off.

| promise | result |
|---|---|
| 1. Every byte is storage's at the start, or the snapshot's. Otherwise there is an error. | Held |
| 2. Each range, listing and missing path is fetched at most 3 times, and once if nothing fails and it fits. | Held |
| 3. Every call ends within 30 s. | Held. The slowest took 25.0 s, and 25.5 s under `tcfault`. |
| 4. A missing path is missing everywhere, and no failure is reported as `ENOENT`. | Held |
| 5. Writes and exclusive locks are refused. | Held |
| A fault elsewhere gives a healthy node no error. | Held, but for the events that the manual lists |
| A job that was given an error does not exit 0. | Held for 53 nodes and 8 Slurm jobs. The 28 nodes that were checked and had no error exited 0. |
| A submitted job runs the frozen environment, whatever changes afterwards. | Held in 9 jobs. Storage served none of the files that the checker had put in it. |
| A site's automatic cache ends the job, and gives no error. | Held in 6 jobs, of which 3 were ended |
| With `--readers 3`, at most three nodes read storage if nothing fails, and only the root if `--max-fetches` is under 3. | Held |
| If a reader fails, the root reads its chunks within about 10 s. | No healthy node got an error. That time was not measured by itself. |
| Once an environment is secured, changes there do not affect the job. | Held in 3 launches, **except in directories that the user may not list** |

## Method

The recorder and checker are those that [the tenth check](tenth-independent-check.md) began with, and are not in the repository. Each of 3 to 7 machines has its own network, disk and storage client.
Ranks record every call. The checker compares bytes, attributes, listings, errors and times with storage's own disk, and takes the counts of fetches from the stand-in. It found all 35 wrong answers that were planted in a record. These parts are new:

- **Faults aimed at readers.** They were killed, stopped, crashed and cut off, and their storage clients stalled, failed or lost answers. Of the launches with `plan`, 22 had `--readers 3`.
- **Aimed changes.** Just as storage read a large file, its directory was exchanged with a twin, or its bytes were overwritten. The twin had the same size and times. Each of these 184 changes was undone after 2 to 100 ms.
- **Secured environments,** with `--secure-after 2s`. Faults came during the securing, or faults and changes came after it.
- **Jobs on 4 nodes of the test centre,** whose ranks ignore errors. Cache and mount processes were killed and stopped, nodes were cut off, and storage stalled. A submitted job's environment changed before and during the job.

## Results

| commit | seeds | launches | faults | changes to storage | calls | slowest call | most fetches |
|---|---|---|---|---|---|---|---|
| a18ff8ad | 11101 to 11120 | 21 | 244 | 1,272 | 1,682,868 | 25.0 s | 2 |
| 8a3be8dc | 11132 to 11142 | 14 | 163 | 769 | 764,151 | 25.0 s | 3 |
| 43e8cae8 | 11135, 11150 to 11159 | 10 | 95 | 174 | 759,123 | 25.0 s | 2 |
| c0ee6591 | 11170 to 11177 | 11 | 111 | 889 | 472,961 | 13.8 s | 3 |
| 1c73001d | 11154, 11156, 11180 to 11182 | 8 | 119 | 651 | 258,872 | 10.9 s | 3 |

Of these, 17 read live storage, 8 had a launch memory, 4 a snapshot, 6 secured an environment, 1 was in place, 1 was preloaded, and 8 were held by `--ranks 2000` and `--path`.
In the test centre, 9 were submitted, 6 had the automatic cache, and 4 used `treecache run` at a site.

The checker also met what the manual admits: a directory's later attributes, a short count before an error, and errors while storage fails above a tree in place.

`tcfault` ran with `--readers 3`: three jobs of 10 nodes (seeds 11131, 11155 and 11158), and a series of 12 launches (11143). It found no violation in 249,957 calls with 131 faults.

## Findings

1. **A directory that the user may enter but not list is not secured.** With seed 11103, one of mode 0711 changed after the root had logged that the environment was secured. Four lookups there gave `ESTALE`, and a rank was killed.
   The root cannot learn such a directory's names, and the error is the right answer. So the manual was mended, and not the code. The checker now counts such errors apart, and still allows none elsewhere in a secured environment.
2. **Shards of input that outgrows the caches can slow to about 0.7 MB/s a node,** with no fault. Five nodes with 48 MiB each made two passes over 360 MiB, which were due to take 25 s. They took about two minutes, with one reader or three, and 85 s at d0525c56.
   The load differed, and all three made about 21,000 operations. That rate is the floor of [the root's pacing](../docs/prefetch.md#input-that-outgrows-the-caches), which is probably the cause. It was not traced further, since no promise is broken. [Later runs](bugs/shards-slow-to-pacing-floor.md) point to another cause.

## Runs with no verdict

The tester twice ran too much at once for its limit of 2,500 processes and threads. Every run that was under way then is left out above, and was run again with its seed.
In one, seed 11154, healthy nodes got `EIO`: the checker's own proxy to storage had died for lack of a thread, so storage was gone.

## Not covered

More than 12 nodes, and so waves and hosts that start each other. Separate machines, real NFS or Lustre, PBS and Flux, arrays and requeues, and a snapshot that only the prefix serves.
In the test centre all nodes shared one storage client, and none was crashed or restarted. Only `tcfault` paused machines with the freezer; the other pauses were by `SIGSTOP`.
The machine was heavily loaded by other work, so times say only that the deadline was kept.
