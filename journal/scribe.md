# Who should write the memory?

## The problem

In a first launch the root's machine was the slowest. A profile of its cache process, on 16 machines of 4 cores with the full `stack`, had 139 CPU seconds for 4.8 GB.
Of those, 65 were the memory's writer: 54 in Zstandard's fastest level, which takes 11 s a GB on these machines and not the 4.4 measured on a large one.

## Options

| option | verdict |
|---|---|
| a nice thread or process on the root | That machine has no idle time to give, so the memory would be left incomplete. Not built |
| S2 in place of Zstandard | It is 2.6 times as quick, but every later launch would carry a third more to every node. Not built |
| a front writes what its own ranks read | Nodes may load different things. Not built |
| several nodes each write a segment | They would have to share the size limit and the segments' numbers. Not built |
| **the last node writes what the root tells it of (kept)** | The root sends keys and attributes. The scribe asks for content as any reader does, with the urgency that never takes a second fetch |

Its own ranks mostly want the same items, so that adds little traffic. The writer's copies of content, and its second way of getting them, are gone.

| 16 machines, 4 ranks each | the root's cache process, CPU seconds a GB |
|---|---|
| writing on the root (full `stack`) | 29 |
| with the scribe (10,000 files, 1.5 GB) | 12 |

The first run was paced by storage's link, and the two are not of one sitting, but the profiles agree: nothing else of that size changed. With the scribe,
the root's machine was done at 28 s and the others at 26 to 36. The scribe's was done at 27.

## Two mistakes

Both left a memory incomplete, and the test on two nodes failed only now and then, since there the scribe keeps nearly everything. It has five now.

- The router failed any idle request that a node other than the root made for itself, taking it for a former root's preload. So the scribe got only what its own ranks had read.
- At a job's end the scribe's parents stopped under it. Now each node that is to stop asks its parent, those calls merge on their way to the root, and the root has the scribe flush.

## Limits

If the last node is lost, the launch adds nothing more to the memory, and the next one does. A lost root no longer ends the writing.

## A centre's snapshots

They were trusted as saved, and so ran stale code after an edit in place. They are now further segments of the memory, which no launch writes, so each file is proved like any other.
A save leaves nothing out, so its reader passes over what was stamped in the 40 s before it. The test of install directories is gone.

## Checksums that stand for identity

| place | could a collision give a wrong answer? |
|---|---|
| a pin's mount | Yes: a root with another mount there would serve the pin. It is now the mount's whole description |
| a volume, from its mount point | Only with the same inode number, size and both times too. It is in saved snapshots, so it stays |
| the names of a memory and a trace | No: records are found by path and then proved, and a trace is a hint |
| a chunk that is stored once | No: that is BLAKE3 |

## Compressing in turns

The scribe's machine still ended late wherever cores set the time. One node of 4 cores, with 10,000 files and storage at 6,000 operations a second, took 10.3 and 10.6 s, against 8.3 and 8.6 with `--no-remember`. At 2,000 a second it was 17.8 against 17.6.

| option | verdict |
|---|---|
| a process of low priority | It only moves the cost into the job's own work, or leaves the memory incomplete. Not built |
| **up to eight nodes compress chunks that their ranks mostly want anyway, and send the scribe the frames (kept)** | The scribe receives a fifth more. So it asks only while its own compressing waits for a core |

| 4 machines of 2 cores, 10,000 files | the scribe alone | in turns |
|---|---|---|
| CPU seconds: the scribe; the two that are not the root | 27, 30; 15 to 18 | 23, 23; 22 |
| slowest rank, at 2,000 operations a second (19.9 with no memory) | 19.8, 21.5 | 20.1, 20.0 |
| at 8,000 (13.7 with no memory) | 15.7, 14.6 | 14.5, 16.2 |
| there, the scribe ends after the last of the others by | 2.0, 1.4 | 0.1, -1.1 |

So no machine stands out any more. With only three to share the work, the slowest rank's gain is within the noise. A job of one or two nodes has nobody to share it with.

Two mistakes: at first content was compressed even for a memory that could not be written. And the benchmark's untimed first launch inherited its rank's `GOMAXPROCS=1`. Once fetching had become faster than one core compresses, it wrote half a memory.
A job that ends at once after such a launch still leaves the rest to the next one.

## Joining segments

A memory with over 16 segments used to forget the smaller half, and a launch writes one every 30 s. Longer and longer segments would only have put that off. Now the next segment takes in the smaller half.
It reads earlier launches' segments through the cache, so that their fetches are counted, and compresses them again, which is rare enough to need no copying of frames.
