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
