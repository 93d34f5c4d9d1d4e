# Why did a dense launch with many ranks get slower on FUSE?

With 16 ranks on one node, the full `stack` took 139 s from a snapshot with no user namespace, and 99 s remembered. The first had taken 37 to 114 s at edae2e4.

All figures are an ordinary user's, on a 32-core virtual machine with few other runnable threads. Each is one run. "Small" is 4,000 files and 600 MB,
with 16 ranks and storage at 30,000 operations a second.

## Files, not misses

I suspected the misses, since they are ten requests in eleven. Taking away one cost at a time showed the opposite.

| small, from a snapshot through FUSE, seconds | as it is | no misses | files cut to 10 MB in all |
|---|---|---|---|
| edae2e4 | 5.9, 5.7 | 1.4 | 4.0 |
| e688274 | 13.0, 12.6 | 9.5 | 5.1 |
| directories warmed, files of up to 8 MiB | 6.1 | 4.7 | |
| and the reader polls after ranks' reads too | 6.2 | | |
| **directories warmed, any file that fits the budget (kept)** | 5.1, 4.9 | 3.3 | |

Ranks that run the same program stay in step, since those behind find everything cached and catch up. Then all of them sleep through each request, and all
must be woken: 830,000 context switches for 4,000 cold files, against 106,000 when they were warmed. Directory warming had been
[deleted](one-plan.md#what-each-was-worth) because it gained nothing with one rank a node. An ablation must be run with many.

The new rule is smaller than the old one. Once ranks have used eight directories whole, each cold file that they read has the next 32 warmed. The warmer's lookup
stands for a file's use, which could make the habit confirm itself. So only a read starts it, and one file always stays cold: ranks alone can make a directory whole.
At first three directories were enough. A node of `mixed` met those by chance, warmed its way to eight, and the sweep took the launch from 1,795 operations to 3,235 and 3,535.

| the cost elsewhere | before | after |
|---|---|---|
| `mixed`, 4 nodes | 1.65 and 1.62 s, 1,795 operations | 1.66 to 1.68 s, 1,795 |
| live `import`, 4 ranks | 9.56 s, 12,147 | 9.64 s, 12,154 |
| `samples`; `input`; 2 nodes | 2.54; 2.81 s | 2.41; 2.70 s |
| live `stack` of 4,000 files, 2 nodes of 4 ranks, under a rising load | 10.4 s | 8.4 s |

## The remembered launch followed no order

An order is named by its command. The benchmark rehearsed with one command and planned with none, so it found the content and no order: nothing was replayed or
warmed. It now gives both the same command.

That showed only once the memory was read with direct I/O, to save the operation that the stand-in's client spent on each 128 KiB. With no order, frames
are needed at random and many times, which the client's cache had hidden. A second program in the same environment is in just that position.

| how frames are read, small `stack` | |
|---|---|
| through the client's cache | 59,780 operations at full size |
| always directly, with no order | 800 MB from storage, and one range 21 times |
| the first time directly, later through the cache | 4,574 operations; a page that two frames share is fetched twice |
| **and each frame starts on a page (kept)** | 4,580 operations; each byte once |

A frame that is needed again is fetched a second time, and then stays in the client's cache.

## Where it ends

| full `stack`, 16 ranks | before | now | target |
|---|---|---|---|
| from a snapshot, no user namespace (storage at 30,000 operations a second, other runs beside it) | 139 s | 54.6 s | |
| remembered | 99 s | 66.5 s | 27 s |
| its operations | 59,780 | 45,632 | 50,000 |

The time is missed. A miss costs about 100 µs with 16 ranks in step, as it did at edae2e4, so 400,000 take 40 s. A fifth to a quarter of all CPU time is spent on the kernel's spin locks,
most of it while ranks wait for one name together. The front cannot reach those waits. What would help is to
[unpack](unpacking.md) a remembered launch as a snapshot is unpacked, or to remember misses so that the warmer makes them first. Neither was built.
