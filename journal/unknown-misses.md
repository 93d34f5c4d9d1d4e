# What can be done about misses that nobody foresees?

With no trace, the first rank makes the stack's 400,000 misses one after another. The front's own part of each is 7 µs. The rest is the wake-up of an idle virtual core, which on these machines took 50 to 200 µs,
by the machine and the minute. So this chain sets the time of a snapshot's first launch, and the tail of a live one.

Each figure is one machine of 4 cores, alone, with 4 ranks and a quarter of the stack from a snapshot. Columns are machines, and rows ran in turn.

| seconds | | | | |
|---|---|---|---|---|
| under an overlay | 11.6, 12.0 | 16.2, 16.0 | 24.7, 22.4 | 11.1, 10.4 |
| no overlay | 10.2 | 14.3 | 17.8 | 10.1 |
| and polling goes on though it is preempted | 9.9 | 11.8 | 16.3 | 8.0 |
| and for 400 µs, not 100 | 9.9 | 11.7 | 12.7 | 8.6 |
| no overlay, and no polling | 14.6 | 20.3 | 22.9 | 12.7 |

| seconds, no overlay | | | | |
|---|---|---|---|---|
| ranks not bound | 9.5, 12.1 | 12.3, 12.0 | 15.1, 11.2 | 9.6, 9.2 |
| the reader follows them from core to core | 14.6 | 11.0 | 18.9 | 15.2 |
| ranks bound to cores | 10.5 | 10.9 | 9.6 | 9.7 |
| **and the reader moves to their core** | **6.2** | **6.7** | **8.3** | **6.2** |

| seconds, median of the 14 machines that finished | |
|---|---|
| polling for 300 µs, which ends at one failure | 10.1 |
| with credit for four failures | 9.5 |
| **for 1 ms, with credit for eight** | **9.5**; on two slower machines 11.7 and 11.8, for 17.3 and 17.3 |
| polling, beside an idle-class loop on each core | 11.5 |
| ranks bound | 6.1 |

A gate for every 128, 512, 1,024 or 2,048 misses made no difference, nor did fewer cores for filling, or more processors for the runtime.

## What was kept

- **The escort.** The reader moves to a searcher that is bound to one core, and polls for one that is not. A searcher is a thread that misses more than it finds, so Python's imports keep no core awake. A node with under three cores never polls.
- **Gates are files**, not misses, since an overlay keeps a miss whatever it is told.
- **The overlay is only for over 8 ranks a node.** It saves each Python rank an ioctl a file, and costs every path walk 10 to 15%.
- **Unpacking stays.** On sixteen machines it took 32 s, against 39 with the misses known and 62 to 85 with them unknown. It now lists names in the order that FUSE does, which it did not.

## What is left

An unbound rank is woken on an idle core, whatever the reader does. Only loops that keep every core busy prevent that, and the design rules those out, since the cores may be another job's.
An idle-class loop would harm nobody, but counts as idle, and measured worse. Passing the fastest node's misses to the others would hide the spread between machines, and nothing on equal ones. It was not built.
