# A script that a job submits cannot start, if it names the job's `sys.executable`
Case: `submitted-script-names-prefix`. Group: `later`. Status: limit.

**How it showed.** A driver wrote `sys.executable` into a batch script and submitted it, as submitit and dask-jobqueue do. That job failed with "not found". It was reopened when its case failed at ee62eeb2 and 8ed54833.

**Cause.** It is [a saved path](saved-path.md). The later job runs on a node where this launch has no cache.

**Why it is a limit.** The shim for `sbatch` takes the prefix out of arguments, variables and the working directory. To take it out of the script it would have to read and rewrite the user's script, which rule 5 bars, and would still miss any file that the script reads.
Python cannot be given its real path either: both ways that were [tried](saved-path.md) left its packages uncached. The command does not show that its program will write such a script.

**Runs.** The script shows the bug with no installation, and is right with `/treecache` (one run each).

An independent tester (a model) ran the script, which showed the bug, and agrees by reasoning that this is a limit.
