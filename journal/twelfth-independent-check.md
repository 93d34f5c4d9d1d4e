# The twelfth independent check

A tester (a model) who wrote none of the code checked the promises with new seeds, and with a new recorder, checker and storage.

In 86 launches with 691 faults and 2.8 million calls, **none of the five promises was broken**. Two errors were not the ones that the manual leads a user to expect, and once healthy nodes lost two items in a way that it lists.
The check missed [a crash of the root](bugs/securing-crashes-on-snapshot.md), because no launch lasted two minutes. Its last campaign covers that.

## What is promised

The requirements, the README and [the manual](../docs/promises.md) promise the following, while nodes crash, pause, restart with an old, empty or damaged disk, or are cut off.

| promise | result |
|---|---|
| 1. Every byte is storage's at the start, or the snapshot's. Otherwise there is an error. | Held, also in over 5,000 reads of files that had changed by then |
| 2. Each byte, listing and missing path is fetched at most 3 times, and once if nothing fails. | Held |
| 3. Every call ends within 30 s. | Held. The slowest took 26.4 s, less any time for which its node was frozen. |
| 4. A missing path is missing everywhere, and no failure is reported as `ENOENT`. | Held |
| 5. Writes and exclusive locks are refused. | Held |
| A fault elsewhere gives a healthy node no error. | Held, but for the events that the manual lists, such as finding 3, and for finding 2 |
| A job that was given an error does not exit 0, and one that was not does. | Held, but for an outage above a tree in place, as the manual says |
| A later launch gets no outdated file from its memory, even a damaged one. | Held, with 40 edits before each second launch |
| A snapshot, or a [submitted job's](../docs/submit.md) environment, stays as it was saved. | Held. Storage served none of its packages' files. |
| With `--readers N` and no fault, at most N nodes read input. A reader's failure only delays ranks. | Held |
| With `--preload`, no rank starts before all of the input has been fetched. | Held |
| A site's [automatic cache](../docs/centre-jobs.md) ends the job, and gives no error. | Held |
| With the lines of [Large jobs](../docs/large-jobs.md), the other nodes ask storage nothing. | Not checked |

## Method

The tools are not in the repository. All launches ran in the test centre, on 4 to 22 nodes, as an ordinary user with two groups.

- **Storage** is not the stand-in. Each node has its own writable FUSE client of one directory, and together they serve 2,000 operations and 40 MB a second. Each logs every range, listing and miss that it serves. Snapshots and memories lie there too.
- **Ranks** are the Python of a venv on that storage. They record each read, mapping, `stat`, listing, `readlink`, import, write and lock, with its result and times. They keep some files open across faults, and seek five missing names each time.
- **Faults** overlap, and leave most nodes well. Cache and mount processes were killed and stopped. Nodes were frozen by their cgroup, cut off in one direction or both, and crashed. Storage stalled or failed. One node's client stalled, failed, or lost or delayed what storage had served.
  About a quarter of the faults on nodes were aimed at the root, and one in nine at a reader in the middle of a read. They began during holds and preloads.
- **Changes** were of twelve kinds, and put the modification time back where they could. Storage also overwrote some ranges just as it served them.
- **The checker** compares the record with a copy of storage from before the launch, and counts fetches from the clients' logs.
  Each full campaign plants 17 faults in a record, among them one wrong bit, a fourth fetch, a call of 30.1 s, a false miss and a wrong exit status. It found all of them each time.

## Results

| commit | seeds | launches | faults | changes to storage | calls | slowest call | most fetches |
|---|---|---|---|---|---|---|---|
| 32793e0f | 12020 | 13 | 123 | 709 | 340,242 | 20.0 s | 3 |
| 69431315 | 12031 to 12033 | 15 | 138 | 905 | 715,961 | 26.4 s | 2 |
| 225e39fb | 12041, 12042 | 10 | 89 | 718 | 294,696 | 8.8 s | 3 |
| 417b277d | 12050, 12060 | 26 | 176 | 1,435 | 759,478 | 25.0 s | 2 |
| c53095ee | 12071, 12072 | 9 | 62 | 602 | 295,363 | 11.3 s | 3 |
| b12f33cd | 12090 | 13 | 103 | 678 | 355,564 | 25.9 s | 3 |

Of these, 35 read live storage, 28 had a launch memory (half of them as a second launch), 10 a snapshot, and 13 were submitted. There were 32 with several readers, 16 holds and 21 preloads.
At a site there were 34, of which 22 had the automatic cache. Another 21 had 14 to 22 nodes.

The last campaign gave `--secure-after 1s` to six launches. With that flag, the checker finds the root's crash in c53095ee, by its log and by 22 items that were fetched twice.

## Findings

None has been fixed. Each gives an error, and never a wrong answer.

1. **`readlink` of an unchanged symlink gives `ESTALE` if its target has changed.** This happens only in the `site-packages` of an environment that the launch names, where the mount follows each link to learn whether it leads to the user's source.
   To see it, run `plan --software ENV -- ENV/bin/python`, overwrite the target, start the node, and read the link.
2. **A changed file can give `EIO`, with advice to raise `--max-fetches`.** With seed 12020, a chunk lost one fetch to an outage, and the next with the node that hedged it. Then the file was overwritten.
   The last fetch was a hedge too, and `lateRead` hands in no errno. So three healthy nodes got `EIO` where `ESTALE` was due. This was seen once, and the cause is from the logs and the code.
3. **A broken mount and then one crash can spend an item's fetches.** With seed 12090, the root's reads failed from 13.5 s, all storage stalled from 14.8 to 18.2 s, and the root handed over at 23.8 s.
   The new root read a small file and a chunk at 24.4 and 24.5 s, and crashed just then. Four nodes then failed 12 calls on those two items, and exited with a failure.
   The manual lists this, as the loss of the root during a last fetch. Storage served each only once, so the old root must have spent two fetches on failed reads, which the clients do not log. Why it first hedged only after almost 10 s was not traced. The checker still reports this case.

## Where the checker was wrong

These alarms came from behaviour that the manual describes. Each was traced, and the checker was changed afterwards. It also counts the first two findings apart now, so the table's earlier rows were not all clean when they ran.

| alarm | cause | change |
|---|---|---|
| Python ranks were killed on healthy nodes. | Their `stat` of a name with no extension failed, which may be a directory on `sys.path`. Or storage had overwritten a file of their environment. | The name got an extension. A kill is allowed once the live environment has changed. |
| A node did not start. | It was cut off for 33 s just then. | That is allowed if the node exits with a failure. |
| A job at a site failed with no error. | Its snapshot was in place, and a node's client failed above it. | That is counted apart, if such a fault was dealt and the job gives that reason. |
| A second node read input, with no fault. | The job's end had stopped the root first. | "Once" and the number of readers are checked until the last rank ends. The limit of 3 is checked throughout. |
| `bin/activate` and `bin/python` were fetched again. | The batch script and the planning read them, outside the cache. | The first is not counted. The clients keep links' targets. |

Three times the tester passed its own limit of 2,500 threads, and the launches that failed for that have no verdict. Seed 12072 was run again. The first trials, with seeds below 12020, are not in the table.

## Not covered

Slurm jobs of more than 7 nodes, which did not fit that limit: the larger jobs used `plan` and `node`, and so did all holds and restarts. Hosts that start each other, launches of over 90 s, and input that outgrows the caches.
`--in-place` with a user namespace, `treecache start`, the loss of most nodes, arrays and requeues. Separate machines, real NFS or Lustre, PBS and Flux. The automatic cache was never secured.
The machine was heavily loaded by other work, so times say only that the deadline was kept.
