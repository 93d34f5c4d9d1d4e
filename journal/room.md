# What gives way when the caches are full

## The problem

A last copy was never evicted. So 1.5 GB read once filled eight caches of 128 MiB for good, and a 250 MB set read after it gave EIO
for half of its files. Copies made in a partition were never given up either, and eight healed cuts lost a third of an input that fitted twice.

## Last copies give way

If no keeper has free room, the first one gives up the copy that is worth least: extra copies of irreplaceable items, then what was
read once, then what is in use. An irreplaceable copy never goes. So a wrong choice costs a fetch, and the fetch raises the item's worth.

| what counts as in use | result on real processes (`read-once-then-epochs`) |
|---|---|
| fetched again, or any small item that a peer came for; up to 3/4 of the room | 50 to 107 errors in three runs. Late readers of the stream filled that room, and the new set lasted 1.2 s |
| **fetched again, or one node came for it twice; up to half; for two turnovers** | no error; 561 of about 4,000 fetches were repeated |

Compaction came in the same step, so the two were not measured apart. The store frees whole segments, and a few small survivors
in each had made it refuse copies far below its limit. Tiny copies never age, since a large file's entry is needed for each of its chunks.

Pieces are kept beside the chunks that they were cut from, which doubles the room that this set takes. One run in four still had 3 errors: a
piece had used up its fetches, which barred the whole chunk for another reader. The root now makes such a chunk of its pieces.

## Extra copies

Copies are offered to an item's keepers in their fixed order, and a node is offered a spare only after one before it has confirmed the last
copy. That offer is therefore also permission to step down, and no two nodes can step down for each other. The same pass makes missing copies
and gives up extra ones. Over 100 seeds of eight 7 s cuts in the simulation, no read failed, during the cuts or after.

While nodes are out of reach, an item's last fetch is made only if most of the others have half of their room free of irreplaceable copies.

## Readers that drift apart

Once last copies give way, a node that falls behind by more than the caches hold has the whole stream fetched again. Four such nodes would get errors.

| option | 16 GB through four caches of 256 MiB, on a busy machine |
|---|---|
| a keeper guesses each reader's place from its peeks, and is slow to take copies while one is in the older half (47d544c) | 6,300 of 15,260 chunks fetched again, some twice; 96 s |
| **a keeper looks only at which of its chunks its own ranks have read** | 32 fetched again; 50 s |

Every node is a keeper and the root waits for all of them, so each can look out for itself. The first option saw a reader only once it had left its tree, and
took disorder for rereading. A node holds others back only after reading 32 kept chunks in a row, which shards and shuffles never do, and only while it moves on
every 6 s. Ranks that each read part of every chunk are not paced, and neither is a node that pauses for longer.

The simulation streams 200 GB through four caches of 512 MiB in 95.4 s, which is storage's floor, with each chunk fetched once.

## Keeping is not what limits a stream

Samples of the root showed most fetches waiting for keepers. But that is where any backlog below comes to rest. As an upper bound, a trial build kept no chunks at all.
Four nodes on one very busy machine, in turn:

| seconds (CPU seconds of the cache processes, the root's counted twice) | as it is | no keeping |
|---|---|---|
| 8 GB, caches of 1 GiB in memory | 12.5 (95), 23.7 (106) | 11.8 (94), 24.9 (96) |
| 6 GB, 512 MiB in memory and 1 GB on disk | 12.4 (77), 7.8 (68) | 9.2 (69), 7.9 (58) |

## Saying why

A keeper that had to push a copy out tells the root. The first refetch after that logs that the job does not fit, and the error for a spent item names
room or lost nodes accordingly.
