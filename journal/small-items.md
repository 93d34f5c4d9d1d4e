# What small items and idle time cost a node

The aims were 4 CPU seconds a node for `import`, and 10 wake-ups a second when idle. Both were missed for a live launch.

## `import`

Profiles of a node that is not the root, live, with one rank, in CPU seconds. The load average was over 100, and the rank itself took 6.3 s.

| process | before | after | what is left |
|---|---|---|---|
| front | 5.1 | 3.3 | following imports 1.2, FUSE 1.0, the Go scheduler 0.7 |
| cache process | 4.4 (2 nodes) | 5.0 (4 nodes) | receiving 1.7, sending 1.2, the scheduler 1.3, messages 0.4 |
| helper | 1.1 | 1.05 | |

| change | result |
|---|---|
| 32 MiB of ballast under the front's small heap (kept) | collection fell from 0.83 s to 0.09 |
| poll for the next FUSE request only after one that is no read (kept) | a stream no longer keeps a core spinning |
| frames that are ready together share one TLS record (kept) | not measured apart |
| a timer slack of 0.5 ms, to slow the runtime's `sysmon` thread | 0.5 s less in all, which "after" includes. Not kept: the scheduler sleeps with the same slack before it steals a goroutine, on a rank's time. |
| `GOMAXPROCS` of 4 in place of 8 | no change |

I expected digests and copies to matter here. They do not: an item is a few messages, each wakes two or three threads, and the libraries still have to cross TLS.

## Idle

With 16 nodes, a cache process made about 40 context switches a second and a front 5. A trace shows only four events a second: the ledger's ticks, the
keepers' patrol and the supervisor's probes. Each costs 3 to 25 switches, and 60% of them are `sysmon`. So 10 a second allows about one event a second.

Links have no timer of their own. Their one cost was the scratch buffer of each message, which was unmapped a second later by a timer. Two buffers now stay.
