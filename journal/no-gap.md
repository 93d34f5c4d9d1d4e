# No gap under `/treecache`

**The problem.** Four bugs let a path under `/treecache` look missing while mounts changed hands. A program takes every error for a missing file, so even 5 ms gave wrong answers.

**The rule.** Mount the next before removing the last, and mount nothing over a job that still runs.

At a job's end the site helper now does this, under a lock that keeps the view's service from undoing it:

1. It binds storage in the view, which its own mounts still hide. It has kept a descriptor for that since the prolog.
2. It has the trap hold its callers, and detaches the covers, the cache and the trap.
3. It kills the job's processes that have a file, a mapping or their directory in the cache.
4. It answers every waiting call with `ESTALE`. Linux then walks the path once more, and finds storage.

## Options

All but the chosen ones were only reasoned through.

| question | option | result |
|---|---|---|
| When do the mounts go? | After the cache has ended | Chosen. One way serves the prefix and the covers. |
| | As the epilog begins | Fewer commands would be killed, but a node takes a cover that leaves for a fault, and would end the job. |
| How is `df` kept from starting the cache, if a bind must stay? | The trap leads `df`, `lsof` and `statfs` to storage | Chosen. It misses other programs that `stat` every mount. |
| | Move or rename the bind | Linux moves no mount from below a shared one, and a new name would break `getcwd` for the process that sits there. |
| | Lead every `stat` to storage | A node that has yet to join the cache would show live files beside the others' snapshot. |
| | Never remove the binds | It would delete code, but every job would then depend on that list of programs. |

**Cost.** A login or command that is inside the cache when its job ends is killed, where it used to get errors. Each prolog of a job with whole nodes reads the names of the node's processes once.
