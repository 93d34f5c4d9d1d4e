# The ninth independent check

A tester (a model) who wrote none of the product checked its promises at 3aa1cbc2, with a new recorder and new seeds.

In 130 jobs with 632 faults, none of 17.7 million calls gave a wrong byte or a false `ENOENT`, wrote, or took over 30 s. Nothing was fetched more than three times.
Earlier rounds found two bugs, which are both fixed.

## What is promised

- [The five promises](../docs/promises.md) hold while nodes crash, pause, restart with an old or empty disk, or are cut off.
- With no fault, storage serves everything once, and only to the root node. A fault elsewhere gives a healthy node no error.
- A job that was given an error does not exit 0, and any other job does.
- A launch memory never hides a change. A snapshot is as it was saved.
- Snapshots and order files of earlier builds still serve. The package and an install from a clone each run the README's first job.

## Method

Each rank follows a seeded list of calls, and writes down the start, end and result of each. The calls are `read`, `pread`, `mmap`, `stat`, listings, `readlink`, misses and ten kinds of write.
Input is read in step, in shards and at scattered places. The right answers come from storage's own disk before the launch, and the counts of fetches from the mock storage. The scripts are not in the repository.

Each pretend machine has its own network, disk and storage client, and the product runs as an ordinary user. Jobs read about 150 MB in 3,400 files, or 9 MB from 300 nodes on.

| jobs | faults, of which about 40% struck the root node |
|---|---|
| by `plan`, `node` and `exec` | Cache and mount processes are killed or stopped. Machines are frozen, cut off one way or both, split off, crashed, or rebooted with an old or empty disk. Storage stalls. Faults overlap. Twice a majority was frozen for 32 s. |
| under Slurm, two users side by side | The same kills and stops, freezes and cuts, also as the job starts and ends. All of a node's treecache processes are killed. |

Sources were uncached files, a launch memory, snapshots of software and of input, order files and preloaded input. Files were edited between launches, also in place with the time put back, and during one.

An error or a lost rank is excused only on a machine that is down, or cut off or frozen for over 15 s, and for 5 s after. It is excused everywhere while there is no majority, and in the ten Slurm jobs that lost a node in that way, which had to fail.
`ESTALE` is excused in a directory that was edited during the job. No wrong answer is ever excused.

**The checker caught all 13 violations that were planted** in a sound record, at least one for each promise.

## Results

| jobs | seeds | count | faults | calls | slowest call that returned | most fetches |
|---|---|---|---|---|---|---|
| 3 to 12 nodes | 9303, 9304, 9308, 9311 to 9313 | 50 | 308 | 6,521,148 | 25.0 s | 3 |
| 300 nodes on one machine | 9302, 9314 | 4 | 28 | 2,231,276 | 8.9 s | 3 |
| 500 nodes on one machine | 9301, 9310 | 4 | 16 | 3,463,279 | 3.9 s | 2 |
| Slurm, 5 nodes, no site installation | 9306 | 24 | 97 | 1,833,588 | 25.0 s | 2 |
| Slurm, 5 nodes, a site installation | 9305, 9309 | 48 | 183 | 3,677,859 | 4.8 s | 2 |

`tcfault run --seed 9307` also found no violation, in 75,125 calls with 45 faults.

- **With no fault**, nothing was fetched twice. By `plan` and the prefix, machines other than the root node's asked storage nothing, also at 500 nodes. With a snapshot in place each made about 8 operations, as [is documented](../docs/flags.md#in-place).
- **Snapshots of edae2e4 and f5588d3**, saved with and without an order, gave every file, listing and link rightly. Their **order files** are followed: ranks that read ten files had over 1,200 prefetched, against 16 with no order.
- **The `.deb` and an install from a `file://` clone** each ran the README's batch script on 4 nodes, with a `train.py` that imports `torch`.

Two more jobs were lost to the rig. One planned 6,666 ranks a node, which `node` refused for want of open files, and it passed with 4,000. One of 500 nodes ran out of threads, and has no verdict.

## Findings

| found at fc9bc01e | state |
|---|---|
| [A dangling symlink in `site-packages` made every node ask storage](bugs/dangling-link-asks-storage.md), which broke promise 2 with no fault | fixed; its script passes at 3aa1cbc2 |
| [A node that answered the last poll late failed a right job](bugs/late-poll-fails-right-job.md) at a site installation | fixed; its script passes at 3aa1cbc2 |

One margin is thin. If a job uses only `/treecache`, and a node is cut off from Slurm too, a read there ends after 29.1 s (fc9bc01e). That is 25 s of waiting and 4 s of trying to cancel the job.
The tests of the site helper would not notice if this passed 30 s.

A wrong guess: that case was first recorded as 34 s, because the rig took a node's last rank for each of its ranks.

**Not checked:** separate machines, real NFS or Lustre, the `.rpm`, reboots of nodes under Slurm, one user's access to another's job, and how often a launch memory itself is fetched.
Snapshots and second launches ran at 300 nodes and not 500, for want of threads. A node takes 36 to 42 even on one core, of which `warm-files` takes 19.
Most jobs with `--path` had too little input to wait for it. Only six, with `--storage-ops 250`, and those with `--preload` waited for long.

## Are the changed tests as strict?

These are the changes since fc9bc01e. No test was removed, and `testbed/check` and `testbed/fault` are unchanged.

| change | verdict |
|---|---|
| `TestTheLauncherSendsTheProgramOnlyToSeeds` allows one more copy for each 2 s that the start took. | **Looser on a slow machine.** The bound is the same under 2 s, and from 4 s it bounds nothing. That follows the design. |
| `TestRanksBeyondTheLimitOnOpenFiles...` runs only as the superuser. | A little looser: the assertions are the same, but not for an ordinary user. |
| Each wait in the site helper's tests has 45 s, where a whole script had 50. | About as strict. Neither bounds the promised 30 s. |
| `TestALaunchPrintsOneLine...` expects an estimate for 9,600 hosts. | As strict. The old assertions now apply to 2 nodes, and the new line is matched exactly. |
| `TestACallThatOnlyWaits...` takes its start before the request. | As strict. The upper bound is unchanged, and the lower one could fail a right answer. |
| `spoil` and `ruin` fail if they find no state. Two tests of a task's directory gained a case. | Stricter. |
| `TestLastFetchesThatArePutOffHoldUpNoOther` is back. | That closes a gap which the eighth check found. |
| The simulation counts no links on a node that is cut off. | As strict for nodes that can be reached. |
| The script `stress-thread-limit-crash` became `others-use-up-threads`. | It shows what is left of that bug. |

The rest follow new wording or new signatures, with the same assertions.
