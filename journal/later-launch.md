# Where does a later launch lose its time on eight machines?

A later launch from a snapshot took 23 s on eight small machines, and staging 18. Only separate machines could say which ends last and why, and what reusing pages gains where a first touch costs CPU.
A second sitting, on four, asked why their cores are idle for longer than one machine's, and what EROFS would take there.

Runs are the full stack with 4 unbound ranks on 4 cores. "One machine" is 4 cores of a busy large one, whose equal runs differ by 15%.

## The state of memory moves the figure

These virtual machines give freed memory back to their host after some seconds, and the next touch of a page then costs 10 µs.
At adc8a08 the same launch took 18.0 s straight after another, and 22.8, 17.5 and 21.6 s after a pause of 22 s. The 17.5 followed the making and copying of an archive, and staging took 18.7 s straight after it.
So every method needs the same pause, and several runs.

No machine was always last. Eight are probably slower than four only because the slowest of more machines counts. Ranks start after 0.5 to 0.7 s, and there is no tail.

## Reusing pages

| eight machines, after a pause; a prototype of the rule | slowest | median | a node's CPU seconds |
|---|---|---|---|
| pages are kept | 22.8, 17.5, 21.6 | 19.8, 16.5, 18.7 | 27 to 37 |
| files of 256 KiB and more are dropped behind the ranks | 18.1 | 16.9 | 23 to 28 |

That is one run. Straight after another launch the first touch fell from between 4 and 10 CPU seconds to 0.6, but the time did not: 19.4 against 18.0. Dropping costs 0.8 CPU seconds.
[The earlier trial](small-machines.md) was not kept for fear of late ranks and second steps. Each condition of the rule meets one loss.

| a file is dropped only if | or else |
|---|---|
| stores have been measured at three times their usual cost | a real machine would pay for the drop, and gain nothing |
| the trace has 1 GiB, and steps are left to fill | no page would be used again |
| as many threads as there are running ranks have gone through the next two gates, in order | a late or shuffled rank would find it gone. For this the kernel may not keep a gate's name |
| it was read whole, and is no program or library | ranks touch a mapping for as long as they run |
| it has 256 KiB | most files are smaller, and slow to bring back |
| all that is dropped fits half of the job's caches | a second pass could use up fetches |
| no rank came back for a dropped file, in this launch or the trace's | each launch would pay again |

**So a real stack gains only for what ranks read and do not map.** Most of a real Python stack's bytes are libraries, and `import` is too small for the rule.

| one machine, with the rule forced on; one run each | pages kept | dropped |
|---|---|---|
| every fourth rank is 5 s late | 16.4 | 17.2 |
| a second step | 7.1, 6.2 | 21.7 if ranks ask for each page; **9.6** with the files brought back ahead of them |

Where memory is dear, that second step also pays the first touch that the first was spared. So such a job loses a few seconds once, and its trace then says to keep the pages.
Three nodes had no error in two steps with the root killed, or another node paused, during the first.

Filling the pages again once cores are idle was not built. Every job would move and decode its stack twice, for a second step that most never take.

## The lookups are one chain

All 480,000 lookups go through one core, where they need 8.5 to 10 CPU seconds. On eight cores a launch still took 10.3 s, and nearly every wait at a gate was for them.
A server and client of a few lines of C gave the floor. The product takes 18 to 20 µs.

| µs a miss | CPU | wall | wall, with a busy loop on each core |
|---|---|---|---|
| 8 lanes and the reader on one core | 11.6, 13.0 | 11.7, 13.2 | 19.3, 18.3 |
| **the lanes in the batch class** | 10.5 | 10.7 | 13.4 |
| the reader in it too | 12.4 | 12.8 | 37.7 |
| 16 lanes on two cores, each with a reader | 15.8 | 8.2 | 12.3 |
| 16 lanes on two cores and the reader on a third, all in the batch class | 14.4 | 5.5 | 91 |

On busy cores the batch class cuts the switches for a miss from 1.7 to 1.2. A rank that waited at a gate also took the reader with it, and the next reader had to move to the lanes' core. Now a worker takes that lookup.

| one machine, in turn | seconds | the node's CPU | idle |
|---|---|---|---|
| before | 17.4, 17.4, 16.2 | 31.5, 32.1, 29.3 | 6.2% |
| the batch class, and workers at gates | 16.2, 15.5, 15.6 | 29.4, 28.2, 28.8 | 4.1% |

In another sitting the batch class alone took 15.6 s, where two runs without it took 15.0 and 16.7. The workers were not timed alone.

## What gained nothing

| trial | result |
|---|---|
| two readers, each with lanes on its own core | One machine is then 1% idle, but uses 4 more CPU seconds. Four machines took 20.3 s. |
| 16 lanes; 16 steps and four fillers; lanes on the core of the network's interrupts, or on another | 20.3 to 21.4 s on four machines. A slip of mine lost that sitting's runs of the old build, so these compare only with each other. |
| slices of 20 ms for the lanes | As good as the batch class in C, and needs Linux 6.12. |
| lanes that wait in the runtime's poller | Its monitor saves 0.1 CPU seconds, and its scheduler takes them. |
| large folios | This kernel stores a FUSE file page by page. |

## What is left

Four machines, whose hosts took up to a tenth of their time, ran the last build in 21.0 s after a pause, under the profiler. **So the target of about 17 s has not been seen with cold memory.**

| CPU seconds on the slowest | treecache | the yardstick |
|---|---|---|
| ranks | 23.2 | 16.8 |
| the cache process; the tunnels | 8.3; 5.7 | |
| lookups | 10.2 | 4.9, and the server's share |
| decoding; storing; the first touch; dropping | 5.9; 2.9; 4.1; 0.5 | 19.7 for the whole server |
| the rest of the front | 4.4 | |
| idle, while ranks run | 12.5 | |

On one machine the two have the same ranks (24.0 and 23.6), warmer (5.9 and 6.4) and decoding. Longer paths cost the benchmark's ranks about 2 s there, and colder pages the yardstick's as much. The gap on small machines was not traced.
Nor was their idle time, which stayed when the lookups had two cores.

I expected record numbers as node IDs to be worth building. But the reader's own work is 1 of its 3.9 CPU seconds, and a bare server's reader takes 3.4.

## EROFS

| each machine alone, after a pause, with no network | | | | |
|---|---|---|---|---|
| the FUSE yardstick, with misses known | 12.1 | 11.4 | 9.9 | 10.5 |
| the EROFS yardstick, which knows no order | 13.0 | 13.6 | 11.2 | 10.6 |

EROFS spares the lookups, but its sweep and its ranks take that back, and it pays the same first touch. It would gain nothing in a later launch, and would help only a first, whose misses are unknown.
It needs root and a loop device, whose queued reads [have no deadline](kernel-lookups.md), and it gives only `EIO`.

## A real import

It took 6.6 to 8.1 s from a snapshot where a warm run took 4.6 to 5.8, about 1.4 times. The target is 1.15, which allows 0.7 s.

| seconds over a warm run | cause |
|---|---|
| 0.4 | the cache starts |
| 0.9 | its 2.8 CPU seconds and the stand-in's 0.8, on cores that ranks fill |
| 0.6 | idle cores: 9%, and under 1% in a warm run. The likely cause is each rank's terminal `ioctl` for each module |

A slice of 0.1 ms for the reader left 7 to 9% idle, and the two changes to the lookups did not show.
Ranks also waited at the first gate, since the first eight steps' content came in no order, after 45 ms for the warmer's start. Now the first step asks before that.
On shared, crowded cores the wait fell from 160, 209, 254 and 349 ms to 79, 0, 0 and 0. The whole import was not timed again.

## Reusing pages was removed

Commit f12abb6e removed it, to make the product smaller. With it went the meter of stores, the trace's flag for files that ranks came back to, and the hook by which a lookup kept the kernel from remembering a gate.
Its only gain in time was the one run above, 18.1 s, which lies within the 17.5 to 22.8 s of the runs without it. It never applied to real machines or to libraries.

The price, by the table above, is some 4 to 9 CPU seconds a node for the full stack on virtual machines with cold memory, and a page cache that holds the whole stack. That was not measured again.
Figures of later launches from a snapshot that were taken on such machines before this commit had its help. An old trace still opens, and its flag is ignored.
