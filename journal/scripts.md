# A script is judged by its hosts' mounts

`start` and a script hand the prefix to processes that nothing wraps. Such a process takes a host with no mount for missing files. Fourteen open bugs came from guessing whether one had met such a host.

## The rule

- A host that is up without its mount fails the job, whether or not it was used. If it says so during the start, the launch is refused.
- A host that is silent or paused counts as down. Over 256 silent hosts used to fail the job unasked, and are now asked 256 at a time.
- A command that is no launcher is refused on a machine with no cache. That deleted the watch on access times, with its detour by `/dev/shm`.
- `start` and shell scripts are refused if a trial step has another mount namespace. That costs each such launch one short step.
- A failed `start` prints a line that ends its script. Before, `eval` of its empty output succeeded, and the script went on with no prefix.

A paused agent used to count as "up without its cache", since its host's shell answered. Now that takes an answer that has come to its end, or a host that was never ready in time.
An end-to-end test of that passed on the old code too, since an agent that gets SIGSTOP wakes itself. A unit test took its place.

## How a run on another node learns of it

A script's `run` asked only hosts that were known to be used, and only from the launcher's machine. To sign each far `run` in with the launcher would cost a farm one line to all agents for each task.
So the launcher runs checks one after another, at most 20 a second and 20,000 answers a second, and posts one line at the end of each. Any number of runs share it.
A far run waits for the second check after the last that its agent has answered, since the first may have begun before the run ended. That adds about 50 ms to it in a small job, and up to a second at 9,600 nodes. Both figures are from the code, and were not measured.

## Two signs of use had to stay

Commit 4f2d3628 deleted them, and the next commit put them back.

| sign | without it |
|---|---|
| Under `run -- srun`: a reader on a host with no rank, or an extra step | [`check4-false-workers-fail-job`](bugs/check4-false-workers-fail-job.md) was right. But in eight tests [workers found no input](bugs/driver-rank-ssh-absent-cache.md), and the job passed. |
| A host has told of a reader, and cannot be asked at the end | In [`unreachable-host-error-exits-0`](bugs/unreachable-host-error-exits-0.md) the cache killed the worker for its error. With a script that does not check for its result, the job exited 0. |

## A failure that was not found again

An earlier try at this change is reported to have failed `TestLosingTheHostThatStartsTheCacheCostsOnlyTime/paused_before_the_decision` once in six runs, with a closed `ssh`.
It passed 98 of 102 runs before this change, and 14 of 14 after, on a busy machine. All four failures came while the tests had used up their limit of process IDs, and their logs show a failed `fork`.
In one of them `ssh` exited 255, which resembles the report, but nothing proves that the cause was the same. The first call took 6 to 13 s, of the 20 s after which the job is ended.
