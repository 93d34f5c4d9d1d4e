# Input while the stack loads

A stack is a chain of lookups, which leaves storage and the root's link idle for much of the time. Only a held job used that time for its input.

## What may be fetched early

A chunk that is evicted before ranks read it is fetched twice with no fault, and a job that names a large tree may read only a corner of it.

| option | verdict |
|---|---|
| fetch all named input from the start | in input that outgrows the caches, the early part is the first to be evicted. Not built |
| fetch only input that fits | safe, but 200 GB does not fit 16 machines, where the idle time is longest |
| **all if it fits, and otherwise a head start that keepers treat as in use** | such a copy outlasts three fills of the caches, so the input may be up to three times what they keep |

The head start is 15% of the caches, which is what lies between the 60% that a job is promised and the 75% that keepers hold. Simulated ranks that read
2.4 GiB backwards through caches of 2 GiB had 308 chunks fetched twice with an ordinary head start, and none with one that counts as in use.

The walk stops when ranks first ask for something in the input that it has not fetched. They then have a pattern of their own, and reading ahead of that is a better
guess. A job with no software has no stack to wait for, and gets no walk. Every node's ledger holds the listings, so the walk also stops at
100,000 names, and enters no huge directory.

## The stack goes first

Being last in the root's queue is not enough. Storage serves in turn, so each read of input that is under way delays every step of the chain. Input therefore
starts only while few fetches run, and that limit grows while nothing else comes. These are 16 simulated nodes with 2,000 files and then 12.5 GiB in shards, whose
floor is 9.4 s. "Pace" is the number of fetches that just keeps storage busy.

| input starts while fewer run than | the stack is loaded, seconds | all is read |
|---|---|---|
| no input is fetched early | 5.97 | 11.98 |
| the pace | 6.77 | 10.72 |
| **the pace + 1** | 7.21 | 10.04 |
| the pace + 2 | 8.77 | 9.79 |
| the pace + 4 | 10.12 | 10.44 |
| no limit | 11.96 | 12.28 |

With a stripe's head killed the chosen row takes 10.01 s, and with it paused 10.75.

Real machines gained less, since a first launch's sweep leaves storage little idle time. These are four machines of four cores with four ranks each, a stack of 6,000 files
and 6 GB of input, in turn. The stack takes 1 to 3 s longer, which ranks that read in step do not win back: their own links are the limit.

| seconds | no input early | as it is |
|---|---|---|
| `launch-parts` | 46.95, 48.76 | 44.33, 44.76 |
| `launch` | 53.01, 55.61 | 55.33, 54.71 |

## The hold and the stack

I looked at loading the stack during the hold. It gains nothing while storage is the limit: it is busy throughout either way, and the stack's fetches after the release
are what overlaps the ranks' own work. It was [built later](stack-during-hold.md).
