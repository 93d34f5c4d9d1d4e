# How can a second launch keep storage busy?

The full `stack` needs 46,900 operations when it is remembered, and takes 49,800, since each listing is proved by a stat. That is 24.9 s, and small machines took 43 to 99.
Two nodes that shared 8 cores and had no link took 25.7, so the loss was in links and cores. These two shapes show it on one 32-core virtual machine:

    tcbench netns --size full --compute --ranks 4 --method remembered --storage-latency 1ms --machines 2 --link 800Mbit    # a full link, on 8 cores
    tcbench netns --size full --compute --ranks 4 --method remembered --storage-latency 1ms --machines 4                   # few cores: each machine pinned to two

Other work kept the remaining cores busy, which moves a time by up to 10% in the first shape, and by a third in the second. Each figure is one run.

## What each change gained

| on a full link, one after another | seconds | what the storage's timeline then showed |
|---|---|---|
| 07c16a7 | 48.4 | 400 to 1,100 operations a second while packs flowed |
| a proof for each 64 names, and no keepers for their stats | 43.4, 46.6 | little more: the window took the root's own full link for a queue at storage |
| a window that does not yield to that (a trial; [the real one](one-window.md) came later) | 36.5, 34.8 | storage idle among the listings, and ranks held for 7 s in one directory |
| large directories early; stats beside listings; a step's directories asked for together | 27.2 | busy throughout, but a real `import` was slower. These three were not timed apart |
| stats in order of use, spaced within each directory | 32.7 | too few under way for a long round trip |
| and a second, wider pass in the same manner | 29.1 | all of that pass's places waited in one directory |
| **and the second pass by directory (kept)** | 26.0, 26.6, 27.6, 28.2 | 1,850 to 2,000 a second after the first two seconds |

With few cores the runs prove little, since they followed the rest of the machine's load. The root's machine took 46.7 s before, and 36.7, 44.6 and 48.7 after; only the 36.7 had a quiet machine.
In the test of costs a node now sends 0.2 messages a file.

## The proof

| a run is | verdict |
|---|---|
| consecutive records of the manifest | Those are one directory, which a FUSE client proves a name at a time. It would also prove files that only other programs use. Not built |
| a page of stats that the root fetches as one | [Tried before](memory-as-snapshot.md#the-race): a demand began it again |
| **64 consecutive names of the trace, each fetched as its own item inside the root (kept)** | A rank's own request shares the operation, and more urgency loses none |

A bit says that storage's attributes equal the record's, so a node needs nothing else. The proof has a hash of the names and records, so nodes need not agree on the trace or the segments. It is in the ledger, so a new root skips what is proved.

Only a step of the trace waits for a proof. Any other lookup uses one that has come, and otherwise asks for its one stat. If ranks in another order waited for whole runs, most of their work would come after storage had finished.
So each node also takes all proofs in order, in idle time.

| 10,000 files, 2 nodes on 8 cores, seconds | 07c16a7 | now |
|---|---|---|
| `--shuffle` | 8.8 | 8.1 |
| `mixed`, which is only partly remembered | 5.4 | 5.2 |
| `view` | 12.5 | 12.6 |

`--reorder` took 9.0 and 11.3 s on a busy machine, where the remembered order took 7.6. `mixed` and `view` run at storage's rate. Files that only the roster names have no proof, since few nodes want each.

## The order of stats

A directory of 600 files takes 12 s when a stat takes 20 ms, so it must begin long before ranks come to it. But Python uses a large directory bit by bit, and proving it whole at the start put off the fourth of 43 steps from 0.8 s to 2.1.
So one pass goes in order of use, and moves a stat forward only until it is 16 places from the next of its directory. That step then came at 1.3 to 1.5 s; 6 places gave the same. A second pass, by directory and less urgent, takes whatever room is left.
Halving that pass's lead, and giving it the listings too, gained nothing that could be told from noise.

## What is left

- **The root's machine ends last where cores are few.** On four machines of 4 cores, at caf1f8f, it took 33.7 s and the others 26.5 to 29.8, though storage was done at 26.3. The target was 27.
  Its cache process takes 20 CPU seconds here, and another node's 5. Of those, 4.2 are calls to storage, 2.3 caching, 1.9 the scheduler, 1.5 sending and 1.3 growing stacks. Storage's client takes 7 more.
  It also receives 740 MB of packs again, having fetched them long before its ranks came. Pacing packs by the stats cut that to 69 MB, but saved no CPU, and its one disturbed run took 55 s for 49. It was not kept.
- **Ranks begin late.** Their first misses touch nearly every directory, so 7,500 operations must come first.
- **A real `import` misses its target of 1.25 times a warm run.** With 4 ranks on 4 cores, warm took 3.6 and 3.7 s, 07c16a7 6.3 and 6.5, and the spaced order 5.6 and 6.3. The final code had only disturbed runs; the two calmest gave 1.6 and 1.7 times warm.
  Its 6,920 operations take 3.5 s, and Python works for 1 s after the last step, which is 1.25 times already.
  A saved snapshot took 4.8 and 5.0 s. Four ranks fill the four cores, so the 2 CPU seconds that proving adds, and those of storage's client, are time too.

## Wrong guesses

- I expected the stat items to be most of the loss. Proofs saved a node 6 CPU seconds, but the order of stats and the window mattered more.
- I meant to give remembered files nodes of the image's own type. Finding records by path is only 0.7 of the front's 17 CPU seconds, so it stayed.
