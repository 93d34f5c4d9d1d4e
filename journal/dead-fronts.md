# No rank may outlive its front, whoever else is lost

A front is now [replaced](new-fronts.md). The tether and the lifeline remain, for the loss of its supervisor.

## The problem

[The lifeline](guarded-bind.md#a-front-that-dies) made calls on a dead mount wait, and left the killing to the supervisor. A table of losses on real processes showed how much that left open.
A rank's child seeks a program that is also later on its `PATH`. Before:

| loss | software or in place | only its `PATH` leads to the prefix |
|---|---|---|
| the front is killed while the supervisor hangs | the other program runs after 25 s, exit 0 | at once |
| the supervisor is killed, and takes the others with it | the other program runs, exit 0 | the same |
| `treecache node` is ended under the rank | the same | the same |
| the front and the supervisor hang | the call had not ended after 120 s | the same |

The second row is the likely one. Slurm kills all of a step's processes together, at a memory limit or on `scancel`. With the cache's step killed, 8 ranks had met 5 million errors when I stopped them.

## Options

| way | verdict |
|---|---|
| the lifeline reads the pending requests, and kills their callers | It cannot see those that the front had already read, which are the slow ones. And it dies with the step. |
| **the lifeline searches for ranks itself, as the supervisor does** | Kept. Either one is enough, and it finds children that have left the rank's group. |
| ranks inherit the FUSE descriptor | No error can come, but a call that the front had read would hang for good, and could not be killed. |
| a timer that kills a front which stops resetting it | It would also kill every front of a machine that was paused. |
| one FIFO, whose readers get SIGKILL when its writer closes | As I read Linux before 5.7, any reader's exit would signal all the others. Not built. |
| **a pair of sockets for each rank, whose owner gets SIGKILL when the front's descriptors close (the tether)** | Kept. It needs no living process. It reaches the rank and the group that it leads, which under Slurm holds all of a node's tasks. |

The lifeline also ends a front that is stopped, or leaves requests unread, with no CPU time for 21 s. It cannot probe the mount, since a call that the front had read would keep it from ending.
It now runs in every job, which took the special case out of the supervisor.

## The order of two closes

The signal must come before the connection ends. Four ranks made misses in a loop, and all of the node's processes were killed in one call, in a shuffled order.

| runs in which a rank saw an error | on 14 cores | on 1 |
|---|---|---|
| before | 20 of 20 | |
| the tether alone | 0 of 50 | 6 of 30 |
| each tether's queue holds the connection | 0 of 40 | 0 of 60 |
| **one socket's queue holds it, on a lower descriptor than any tether (kept)** | 0 of 40 | 0 of 60 |

I had expected the order of the front's own descriptors to be enough. But a dying process drops all its references first, and releases the files afterwards, so the lifeline's could be the last.
The third row depends on no such order. But it keeps two descriptors in flight for each rank, and Linux counts those against the `ulimit -n` of every program of that user that passes one,
such as a PyTorch data loader. The kept way relies on files being released from the highest descriptor down, which is not documented, so a test holds it. Were that to change, ranks would still be killed, a moment later.

## What I got wrong

- The tether at first also fired at the job's ordinary end, and failed the test that a rank which outlives the cache still writes its output. The supervisor now has the front release it.
  An ended `treecache node` still kills, since its job may be going on.
- That message delayed the front's call to finish the memory until the cache process was gone, and the job's end took 2 s longer. Only a timing showed it. The two now share one call.

| median of 11, ms, on 8 cores of a machine at a load of 600 | CPU before | after | wall before | after |
|---|---|---|---|---|
| `local --nodes 16 -- true`, which gains 16 lifelines | 1,451 | 1,517 | 571 | 678 |
| 64 ranks with software, each with a tether | 860 | 901 | 822 | 760 |

## What is left

If the front and the lifeline are both killed, a child outside its rank's group, or of a rank that leads none, gets errors until the supervisor or the scheduler ends it. Its rank has been killed, so the job fails.
A process whose environment cannot be read for 5 s is let go before it is killed. If all three processes hang, nobody answers.

## The job could end before anyone said why

The kernel now kills ranks while the front is still exiting. On two busy cores the ranks' end could reach the supervisor before the front's, and the job
then failed with only "killed by SIGKILL" (6 runs of 240). At the job's end the supervisor now looks whether the front is already exiting, and reports it (0 of 240).
