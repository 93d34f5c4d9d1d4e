# How does a `run` take a centre's prefix, and give it back?

**Problem.** With no privilege, each process must be wrapped, and the prefix ends with its cache. The scripts in `testbed/known` showed what follows, most of it silent.
A centre's holder can mount one prefix for all of a job's processes. But that one name must serve several launches in turn, each with its own snapshot.

**Decision.** A node has one of two *attachments* (`supervisor/attachment.go`). With the centre's, the front gets its FUSE descriptor from the holder, and trees in place are the holder's covers.
The holder keeps a dead front's callers waiting, so that attachment has no lifeline, watcher or namespace. [The manual](../docs/centre-runs.md) has the rules.

## What it mends

All were run on the test centre with `CENTRE=treecache`. The tests are in `e2e/site_unwrapped_test.go` and `e2e/site_run_test.go`, and a bare `srun` has `TestHelperTasksThatSlurmWouldStartInTmpFail`.

| open bug | at a centre | by what |
|---|---|---|
| `saved-path`, `sbatch-by-path-passes-prefix` | right | the prefix outlives the job |
| `userns`, `clients4-script-path-passes-shim`, `launch4-workers-still-miss-in-place`, `launch4-rank-finds-shim-for-srun`, `clients4-ssh-run-starts-second-cache` | right | covers |
| `clients4-child-loses-cache`, `launch4-next-stage-gets-old-snapshot` | right | the rule for leftovers, below |
| `check4-false-workers-fail-job` | right, unless a tree is in place | a host with no cache holds its callers, so nobody need guess whether it had any |
| `lone-worker-absent-cache`, `step-beyond-most-watchers` | loud | the same |
| `launch2-srun-from-prefix-runs-in-tmp` | loud | see below |
| `shim-hides-real-launcher` | right, unless software goes by the prefix | see below |
| `script-behind-env-loses-its-name`, `signals-that-go-keeps` | right with only the prefix, and still open under `run` | they come from relocating a program, and from Go's runtime |
| `two-copies` | right in place, or if the environment was made under the prefix; otherwise open, also with only the prefix | the path that was compiled in is then the cache's |
| `spawn-beyond-named-hosts` | right, unless `--hosts` leaves out one of the job's nodes | covers need no fork agent |

The last three rows were tried by hand, with their scripts or the same programs.

## When to give the prefix back

The next user of the prefix gets another snapshot. So to give it back too early mixes versions, and too late costs the next launch its prefix, and keeps its covers read-only.

| option | result |
|---|---|
| at once, as with no installation | a child that is left running reads two snapshots |
| never, until the job ends | a second `run` cannot have the prefix, and a tree in place can never be written again |
| when the kernel lets it be unmounted | misses a process that has nothing open just then, as Python between two imports |
| when no process that has called the front is left | the script itself is one, and the kernel answers most calls without the front |
| when no process has the launch's variables | `treecache stop` has them, and so has every later command of that shell |
| **when no process has a file open, or was started for the cache** | chosen; the rows above were reasoned about, and not built |

The first form of that counted only open files and the descendants of wrapped ranks. Running the older launch tests on the centre showed a bare step's task that had overwritten its environment, and lost its cache at `scancel`.
All hosts leave together, since the last call on one may need any other.

Two things kept a cache that should have ended, or ended ranks that should have gone on:

- An overlapping launch pins its tree against the automounter by opening it, and so had the first launch's cover open. It now skips a cover.
- Two prefixes were taken for the same if their parent directories were. For `/treecache` that is `/`, so a dead front counted the ranks of another node that shared its machine.

A `run` that a leftover calls now starts a new cache. That was [once tried and undone](bugs/launch4-next-stage-gets-old-snapshot.md), since it broke three kinds of job.
Here it holds only if the first launch was not cancelled, and the caller is not one of several ranks. The third kind was in a namespace, and there is none.

**A wrong guess.** A launch was expected to find the prefix free unless the script had used it. But planning `run -- srun /treecache/env/bin/python` looks at that program, which would start the job's own cache first.
So a launch plans with the mark in place of a free prefix.

## Shims

The aim was to have none. That was built first, and two older tests then failed on the centre: in `run -- ./job.sh`, the ranks of `srun python` ran their environment from storage, on every node.

| option | cost |
|---|---|
| no shim, and a warning | installing treecache makes a job that worked flood storage |
| cover the environment | it becomes read-only for the script with no flag, so `pip install` between steps fails |
| put the prefix on the script's `PATH` | it rewrites a variable of the user's with no flag |
| **shims for a script, only if software goes by the prefix** | `command -v mpirun` finds a stand-in in such a script |

## A working directory that Slurm cannot enter

Only the job's user can enter the mount. `slurmstepd` changes directory while it is still partly root, is refused, prints a line and starts the task in `/tmp`. That is so on Slurm 22.05 and 24.11, and under a cover too.

| option | cost |
|---|---|
| `allow_other` | other users could read what the job's user can, and a user's front could hang root's daemons |
| a shim for `srun` | a whole path or `bash -l` passes it by, which is the bug to be mended |
| a SPANK plugin that changes directory after the drop of privilege | right in every case, but it takes C, and a build for each release of Slurm |
| **the wrapper enters it, and Slurm is given `/`** | chosen for wrapped ranks. A relative `--chdir` that only passes through the cache counts too: `--chdir ..` from a cover ran in `/tmp` |
| **a `TaskProlog` that refuses the step** | chosen for a bare `srun`. It cannot change the task's directory, but it can stop the task |

That prolog then refused the step in which `mpirun` starts its daemons, though those do not care where they start. So `run` gives that step `/` by `SLURM_REMOTE_CWD`, and the wrapper takes the variable from ranks.
