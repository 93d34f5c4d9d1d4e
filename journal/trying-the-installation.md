# Trying a centre's installation

The test centre has no systemd, no cgroups and no automounter, and it lays files out by hand. So the packages and real clients were also tried as an administrator and a user would. All figures are single runs, at commits between 9d179f0 and e45bde7.

## Real clients

Four nodes ran Slurm 24.11, with the stand-in as storage. micromamba made two environments with PyTorch and Parsl on a login node that `writable-on` named: one under `/treecache`, and one at its real path.
Both were used by the prefix, on input under the prefix, with no treecache command. Every run gave the right sum. The table has storage's operations, for the root and for each other node.

| launch | made under the prefix | made at its real path |
|---|---|---|
| `srun python -c 'import torch'` | 6,827 and 0 | 6,832 and 3 |
| `srun bash -c 'torchrun ...'` | 7,205 and 0 | 12,379 and 11,900 |
| Parsl's workers, started by `srun` in a job | 8,744 and 0 | 18,616 and 14,300 |
| Parsl's workers, in a job that it submits from the login node | 8,701 and 0 | 14,286 and 13,800 |

**An environment that was made at its real path still floods storage**, if a script's `#!` line starts it. That line names the real interpreter, and the cache serves true bytes.
With `treecache run --software ENV`, the same `torchrun` cost 7,185 and 13.

`e2e/site_clients_test.go` runs `torchrun`, a resumed checkpoint, `chgrp`, submitit and dask-jobqueue. To be quick, it rewrites the `#!` lines of the tests' environment and does not install another.

dask cancels its workers' jobs, and their processes outlive that for a moment. The cache then left its directory in `/tmp`, in 3 of 5 runs. A first fix left it in 5 of 20 on a busy machine, and ff0a8ab in none of 20.

One wrong guess was that a job's own cache ignores its memory, since three jobs in a row each read 1,570 times or more. The test centre's home is on a local disk, where `run` uses none either.

## The packages

An emulated Debian 12 had Linux 6.1, systemd, autofs, and Slurm 22.05 with `proctrack/cgroup` on version 2. The `.deb` was installed by the manual's steps.

| trial | result |
|---|---|
| `doctor`, outside a job and inside | every check of the installation passed |
| a job that reads an automount by the prefix | right; the listener and the cache were in the extern step's cgroup |
| under a running job: restart `slurmd`, install the package again, restart the view | the job read on; the view came back after it |
| a reset under a running job | nothing was left, and the next job ran |
| `dpkg -r`; and `rpm -i`, the view, `rpm -e` | only the administrator's `/etc/treecache` stayed |
| the prolog by flags, in a oneshot unit, as Flux runs it | systemd killed the holder; with `systemd-run --scope` it worked |
| the end of a job | most jobs left their cgroup, and a cancelled one its directory in `/tmp`; at 5d8b1b8 nothing was left |

The `.rpm` has not been tried on RHEL, or with SELinux.

## The storage view

The view is a recursive bind that is a slave of the real mounts. The kernel does less for it than was first assumed.

| the kernel | what went wrong | now |
|---|---|---|
| repeats a later mount with its original's flags | it would be writable | the service makes it read-only. Of 11 writes that each triggered an automount, 1 came first on an overloaded machine, and none on a quiet one |
| repeats no remount | a bind by autofs lost `nosuid` and `nodev`, and on a writable host `ro` too | the whole view is `nosuid` and `nodev`, as a job's prefix is, and other flags are copied mount by mount |
| repeats nothing in a copy that is not attached yet | in 3 of 10 bursts of 60 mounts, one stayed missing for good | the copy is made again if the mounts have changed meanwhile: 0 of 10 |

Copying one mount's flags makes root look up its mount point, which may lie on storage. Binding the whole directory again would avoid that, but would cut every process there off from its working directory's path, so it was not built.

## The configuration file

Of 26 variants of the sample, as editors and people save it, 18 were read rightly. Seven had a host's name in other letters, and were refused with their line. The empty one was refused too.
