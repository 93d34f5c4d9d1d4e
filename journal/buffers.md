# Scratch buffers outside the heap

## The problem

`mixed` on 8 nodes was 17% slower than the baseline. I took the pushes and the keepers' calls for the cause. But the
root's cache process used 4.3 CPU seconds for some 700 items, against the baseline's 2.3, and a profile gave 19% of
that to the collector, 17% to allocation and 5% to returning pages.

Every message and fetch borrowed a buffer of 1 MiB from a `sync.Pool`. Those were most of the heap, and to save memory
the collector had been set to run at 40% growth. Each run emptied the pools, each new buffer was zeroed in full for an
item of a few KiB, and a few of those set off the next run.

## Options

Small `mixed` on 8 nodes of one busy machine, two runs each, in one sitting.

| | seconds | the root's cache process, CPU seconds | the root's peak, MiB |
|---|---|---|---|
| the baseline | 2.55, 2.55 | 2.2 | 73, 89 |
| pools, `GOGC=40` | 3.18, 3.03 (2.65, 2.75 a minute before) | 3.8 | 50, 63 |
| **mapped buffers on a stack, `GOGC=100`** | 2.34, 2.36 | 2.3 | 49, 50 |
| the same, `GOGC=400` | 2.80, 2.30 | 1.9 | 60, 61 |
| the same, `GOGC=100` and `GOMAXPROCS=2` | 2.64, 2.67 | 1.9 | 32, 35 |

A free list on the heap was not tried. It would stop the churn, but the collector would count each buffer in full,
and let garbage grow to match. A mapped buffer costs only the pages that were used, and the stack keeps reusing the
warmest. Buffers that lie idle for a second or two are unmapped.

The price is that a buffer that is never released leaks, and one that is used after its release may fault.
