# Does the main job outlast its faults at full size?

**The question for a cluster.** The hold, the limits that spend a second fetch, and the ring have all been changed. On one machine, nodes share their cores, disks and links, and 200 GB does not fit.
With 40 machines and the full data, does any healthy node get an error, a call of over 30 s or a fourth fetch? With no fault, is anything fetched twice?

Earlier runs struck only during the hold. These have not been tried: a rack that is lost for good while ranks read their shards, a paused root node, and a job from a snapshot.
40 machines of 4 cores are the fewest whose disks keep two replicas of the input.
