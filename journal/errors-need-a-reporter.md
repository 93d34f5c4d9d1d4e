# A process gets an error only once the job is sure to fail for it

[Before](errors-fail-the-job.md), the mount told its supervisor and answered at once. The news then had to reach a launcher that might have ended, be cut off, or never be asked by `stop`.

Now the mount of a `run` or `start` waits 1 to 5 s for a ruling (`front/mount/oversight.go`). The agent lets the error go if:

- a live `run` that the process belongs to has been told, on that node or through the launcher, or
- the launcher's own `run` has said that it will fail, or that it will not succeed without this host's last word.

Otherwise the job is ended on `/treecache`. Elsewhere the reader and its rank are killed, and a Slurm batch job is ended if its launcher has left.
`local` and `node` need no ruling, since their supervisor is the user's command.

## What shaped it

The launcher can only send a line to all agents at once. An answer for each host would be 92 million lines at 9,600 nodes.
So it speaks once for each failing `run`, and sends the set of hosts in use as one bitmap, at doubling intervals. None of this was run beyond four nodes.

## What is left

- A `run` in the background whose status nobody reads counts as a reporter. With no other `run` at that time and no `stop`, the job exits 0.
- If a supervisor is killed under ranks that no live `run` answers for, those with only input in the cache get `ENOTCONN` and go on.
- A lazy unmount of a step's own mount is not watched for.

These three are known from the code, and have no script.
