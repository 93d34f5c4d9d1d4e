# Proofs of a whole build

## Earlier files and jobs, and a new install

**Question.** Does all that users have stored or typed still work, and does the README's first job run after a real install?
An independent tester (a model) tried it at a7cbcbe9, and repeated all but the old manual's jobs and the typed files after the fixes, at fd15ddc2. That part ran again on the code of b12f33cd, and all 77 checks passed.

**Method.** An ordinary user ran everything in the test centre: four nodes on one machine, with real Slurm 24.11, and a bindfs mount of storage on each. The old programs were built from their commits.

| what | result |
|---|---|
| Snapshots of edae2e4, 3cbe8d6 and 57faf446, three versions each. The tree has about 3,250 names: a venv with pip, hard links, symlinks, a sparse file of 90 MiB, and names with newlines or no UTF-8. | All verify. Two nodes each served every byte, mode, file's time and link count as saved, after live storage had changed. |
| A save on top of each, with and without its old order, and then a prune | The new version serves, and so does the replaced one. The old program verifies the new version too. |
| Each program's order file, of about 4,300 lines | It is accepted with live storage and with each snapshot, and the bytes are right. Its gain was not timed. |
| A `site.conf` with all 16 settings of 3cbe8d6 | The automatic cache, `run`, records and `writable-on` work. Of the 13 defaults, three were seen to apply. |
| The tarball with its modulefile, the `.deb` unpacked in the home, and `git clone file://...` with `go install` | Each ran the README's first job on four nodes. It [printed a warning](bugs/first-job-warns.md) at first, and now does not. |
| `submit`, then a micromamba install and an edit while the jobs are held | A job of four nodes, six tasks of an array, and both runs of a requeued job had the old package and the old code. |
| A frozen job that submits two others, one of them by `treecache submit` | Both had the new package and code, and the parent had the old. |
| A full quota, as a Btrfs qgroup | Two submissions were refused, with no job left and no version lost. A job that was already queued ran its old code. |
| 23 jobs from 57faf446's README and user's manual, for a user with one group | 22 work. The one with `--exclude results` is refused. |
| The same and a group's snapshot, for a user with several groups | 20 of 24 work. Modules and two wrapper scripts are refused too. All four refusals are in the changelog, and each job ran after its step. |
| 70 variants of an order file, two host files and a `site.conf`, as editors and people write them, given to their parsers | None was misread. Empty host files and configurations, and host names that are not ASCII, are refused with the reason. |

The run also found [wrong counts in a submission's progress](bugs/submit-progress-passes-total.md).
The tests had a stored sample only of the first release's snapshot. They now have snapshots of 3cbe8d6 and 57faf446, order files of edae2e4 and 57faf446, and that `site.conf`.

**Wrong at first.** The tester's own list of a tree had an old link count, from bindfs's cache, where the snapshot had the true one. Two tasks of the array failed because OpenBLAS's threads passed the test's limit on processes.

**Not tried.** Flux, the `.rpm`, and an install by `dpkg` itself. In the old manual's jobs, `module load`, `conda activate` and `aprun` were mocks. Dask, Open MPI and Apptainer were real.

## One build, measured whole

The figures before these mixed builds, since their machines ran out first. This time the code was frozen at eeb6d82, and 126 virtual machines of 4 cores ran one fixed batch on it.
`docs/figures.md` at f5588d3 has the results. This entry has the method, the comparisons, and what went wrong.

### Method

- The machines were split into seven groups of 17, and one of 7. One machine of each group ran storage and collected the results. Then all ran one job.
- A survey by plain TCP came first, and each group's root was its machine with the best uplink. **A user cannot choose so.** The 125-machine jobs did not choose theirs.
- `--compute` takes storage's one link out of the time. Each read is still charged for.
- The earlier times of 140, 108 and 120 s are not a fair baseline: those runs had storage behind a link of about 40 MB/s. Compare with the builds that ran in turn, below.
- With 77 nodes on a machine, the benchmark sets a timer slack of 1 ms for every build. It no longer pipes the job's description to each node.

### Against the targets

| work | target | reached | |
|---|---|---|---|
| stack, first launch | 1.15x storage's floor | 1.66x; 1.37x with ranks bound to cores | missed |
| stack, second launch | 1.25x | 2.24x | missed |
| stack, snapshot | 19 s, or 25 with misses unknown; well ahead of staging | 38.8 and 85.1 s; staging takes 35.1 | missed |
| `import`, first launch | 1.6x a warm run; ahead of fair squashfs | 2.3x; ahead of squashfs on storage, behind one passed between peers | missed |
| `import`, second launch and snapshot | 1.3x; twice as fast as squashfs | 1.31x and 1.25x; 2.2x against squashfs on storage, 1.3x against the other, and 1.6x and 1.8x on 125 machines | half met |
| in step on 16 | 85% of the slowest downlink | 80%, and 66% on other machines | missed |
| CPU seconds a GB in step | 3 | 4.9 | missed |
| network bytes in a hold | 2.5x | 2.26 to 2.40x | met |
| the root's CPU seconds a GB in a hold | 1.5 | 1.67 to 2.14 | missed |
| 200 GB in shards on 125 machines, 8,000 ranks | 1.2x the root's link | the hold alone took 1.59x, and the whole launch 2.88x | missed |
| in step on 125 against 16 | 1.25x | input alone was not timed at this build | unknown |
| 9,625 nodes against 231 | 1.15x | 1.75x live, 1.64x from a snapshot | missed |
| connections of a node at 9,625 | a few hundred | the root has 51 to 141 | met |

What is left of the stack's time is CPU. Of a machine's 108 CPU seconds in a launch, the ranks take 30, fresh pages 12 and the tunnels 12.
A miss that is not known beforehand costs a chain of wake-ups of 50 to 200 µs ([unknown misses](unknown-misses.md)). With ranks bound to cores, a snapshot's first launch took 65.9 s.

### Builds in turn

One run each, on the same machines.

| work | machines | eeb6d82 | 4be865c | 75990da |
|---|---|---|---|---|
| 5,000 files, first launch | 16 | 24.2 | 77.4 | 134.4 |
| 4 GB in step | 16 | 32.2 | 44.9 | 148.4 |
| `import`, first launch | 16 | 17.7 (median) | **16.4** | 77.9 |
| `import`, second launch; snapshot | 16 | 9.9; 10.8 (medians) | 12.0; 11.4 | |
| `mixed`, first; second launch | 6 | 7.4; 5.8 | **6.9**; 5.9 | |
| `--reorder` | 6 | 8.2 | 8.9 | |
| `--late 5s` | 6 | 6.6 | 14.9 | |
| `view`, first; second launch | 6 | 86.5; 12.7 | not done in 200 s | |
| `--cores 2` | 6 | 9.0 | 18.5 | |
| `random` | 6 | 49.1 | **47.2** | |
| `mmap` | 6 | 8.1 | 10.2 | |
| 100 ranks in step | 6 | 16.8 | 17.1 | |
| `samples` | 6 | 12.7 | **10.9** | |
| a job array's operations, where no cache costs 39,687 | 6 | 5,675 | 7,876 | |
| 231 nodes, first launch; snapshot | 3 | 23.2; 16.2 | 39.2; 29.8 | |

The old build won the four in bold. With one run each we cannot tell those from noise. A bare swarm moved 4 GB in step in 18.5 s, where we took 22.1, and the floor was 17.8.

### Runs that did not end

- **200 GB in step on 16 machines.** Fifteen were done by 1,371 s, with a median of 1,256. One was still reading at the benchmark's limit of 1,400 s. No call had taken over 4.1 s,
  and nothing was fetched twice. That machine had waited for its disk for over a third of the time. We did not find why it fell behind.
- **12 GB in step with a machine killed.** Our limit of 100 s for the whole command cut the run off, so it has no result. By their CPU records, the three other machines that we looked at were done after about 70 s.
  The first root had found its link slow early on, and had handed the root on. It was then still reading, at about a third of the others' CPU use. 
  A second run on the same machines, with a longer limit, ended in 64.1 s with no error. So a root that is handed on may be left slow, and we did not find why.
- **The whole launch in step on 125 machines**, with 12 GB and a floor of 107 s. Our limit of 240 s, which included measuring the floor, cut it off. With 4 GB it ended, in 87 s. An earlier build, 966dbf4, moved 4 GB
  in step there in 49.0 s, with a floor of 30.1.

### Since that commit

The changes to the product that followed have not been timed on the machines.

- Most mend what [the repeated checks](fourth-independent-check.md) found: the deadline's new cases, and last copies left on a rebooting node.
- On one 32-core node, the whole launch in step from a snapshot took 170.5, 190.5 and 183.2 s at eeb6d82, against 150.3, 140.7 and 139.0 at 4be865c. The floor is 101 s.
  In one of those runs a node did not stop within 20 s, which is unexplained. Direct writes held the node to its disk's pace, and [now give way to the page cache](one-stream.md).
  That won back most of the loss at 40 GB. The 200 GB were not run again.
