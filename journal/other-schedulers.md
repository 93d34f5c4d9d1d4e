# Flux, other schedulers, and a launch's advice

## Flux

In a Flux job the cache started on one node. Ranks elsewhere found no input, and the job exited 0 (the case `flux-finds-no-input`).
Now the hosts come from `flux getattr hostlist`, and `flux run` and `flux submit` are launchers. On two real brokers the case finds its input on both.

| way to reach the hosts | result |
|---|---|
| `flux run` | Not built. It would take cores that the user's jobs need. |
| `ssh` | Not built. A centre need not allow it. |
| one `flux exec` for all hosts | Not built. Its source passes on no input until every broker has answered, so one hung idle host would stop the job. |
| one `flux exec` a host | **Kept.** It costs a process a host, as `ssh` does, and has not been tried beyond four hosts. |

These ran on flux-core 76fc215a5 (after 0.92), with four brokers on the test centre's hosts. Each time is of one whole `run` on a busy machine.

| trial | result |
|---|---|
| `flux batch -N3` with a venv; three brokers on one host | Ranks ran from under the prefix. |
| an idle host's broker is lost, or paused, before the start | The answers were right, in 1.6 s and 4.1 s. |
| it is paused while ranks run | The answers were right, in 25 s. That host was left with a dead mount. |
| `run` gets SIGTERM or SIGKILL | Ranks kept the cache until they ended. |

The first build passed with a stand-in, and failed twice with the real Flux. The stand-in now imitates both causes.

- No other host ever answered, since `flux exec` buffers its output to a pipe. It now runs under `stdbuf`.
- A cache from `start` outlived the instance. A broker's child now counts as the job's script.

A Flux job has no ID here. `FLUX_ENCLOSING_ID` would make every nested instance another job, whose ranks' errors would then not count though they use the prefix.
So after `start`, where there are no shims, a job that lands on the same hosts shares the cache.

## Other schedulers

Under LSF, Grid Engine, Cobalt, OAR, LoadLeveler and Fujitsu TCS, a host file with several hosts now refuses the launch, and the message gives the `--hosts` flag.
To take the file unasked would be to guess that `ssh` works there. Only LSF's and Grid Engine's files were tried, and those were written by hand.
Under a scheduler that is not listed, a wrapped rank still fails on a host with no cache. One that is not wrapped finds no files there.

PALS's `mpiexec` has more of its options in the table, and a user's `PALS_TRANSFER` wins over ours. No real PALS was tried.

## Advice

| the launch said | now |
|---|---|
| that `~/go/bin` was left on storage | A directory that holds only treecache is not named. One with other programs is, since ranks may run those. |
| that `PYTHONPATH={treecache}...` was left | It looks for the mark before it takes that off. |
| `add --software ENV`, for workers that a shell starts, as Parsl's are | For a tree that is cached already it advises `--in-place`, and the test runs that advice. Parsl itself was not run. |
| `--software .`, which makes output beside `__file__` read-only | It says so, and names `--exclude`. The line alone still fails such a job, with `EROFS`. |

**Tried and deleted.** The advised line excluded each empty directory in the working directory. That is a guess: it was right only until the job had once written there, and it cost up to 200 listings a launch.
The report cannot name the directory either, since Linux refuses a write to an existing file without asking the mount.

## Wrong results that are left

Most of the README's rows are limits of storage or Linux, or need a centre's installation. These two are neither.

| row | why it stays |
|---|---|
| [a script behind `env` is named `python`](bugs/script-behind-env-loses-its-name.md) | To refuse it would fail right jobs, and to leave it on storage would uncache every `srun env X=1 torchrun`. |
| [a library loads twice](bugs/two-copies.md) | The second open goes straight to storage, where nothing of ours sees it. |
