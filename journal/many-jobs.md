# What do many short jobs cost storage?

## The problem

Sixteen array tasks import pandas, two on each of eight nodes. Each node is a network namespace with its own client of storage, and all share 8 cores (`tcbench netns --array`).
The environment has 1.8 GB. With no cache a node's two tasks run in step and share the client's cache, so together they cost little more than one. Cached tasks shared nothing.

| operations | at 9491830, one run | now, three runs | with `--packs-dir` | target |
|---|---|---|---|---|
| no cache | 24,579 | 25,038 to 25,447 | | |
| first launch | 57,692 | 47,363 to 48,804 | | no more |
| later launch | 37,492 | 25,244 to 25,484 | 16,234 to 17,224 | under no cache: met only with packs |
| a centre's snapshot | 39,730 | 26,928 to 26,986 | 17,071 to 17,396 | the same |
| `--snapshot` | 4,171 | 4,076 to 4,100 | 3,178 to 3,223 | half of squashfuse's 5,240: **missed** |
| the same again | 4,144 | | 2,362 to 2,378 | squashfuse's 25 to 40: **missed** |

The stand-in is read-only, so in the first launch and with a centre's snapshot each node wrote its memory locally, and that is not counted.
With one task on each node, no cache costs 21,880, a later launch 12,686 and a centre's snapshot 13,556, with no packs.

## What each change gained

A log of every operation showed the causes. These are single runs, on cores that other work shared.

| cause | change | case | before | after |
|---|---|---|---|---|
| the report asked about 500 files | one for each installed package | one task's first launch | 3,831 | 3,342 |
| each task read the same chunks | packs | `--snapshot`: reads; in the repeat | 1,464; 1,456 | 752; 32 |
| the root listed every package, in case it was not compiled | a centre's snapshot says which are | one task's pages | 285 | 175 |
| a stat followed each listing | none if that snapshot has the same stamps and names | one task's stats of directories | 160 or so | 10 |
| each task checked each file | jobs on a node share checks | later launch: lookups | 19,882 | 12,076 |
| on busy storage ranks outran the follower of imports, and passed for shuffled | a late word still counts as foreseen | a centre's snapshot | 30,429 | 27,013 |
| a rank at a gate made 128 demands, which passed the window; ranks outran their trace | those checks keep to the window; a rank passes it later if all answers are slow; a gate's step is foreseen | later launch at 300 operations a second; a bystander's mean and worst ms | 35,485; 2,045, 6,797 | 29,439; 868, 1,498 |

The last row's three changes were not measured apart. Nor was letting a rank's stat wait for a hurried check of the same name.
One task already wrote the memory's content. Now only the first to end writes the trace and the listings, though two that end in the same moment both may.

## Packs

| choice | why |
|---|---|
| in the root's reads, and not each front's | all that reaches storage passes there, and no rank's read changes. But a job of several nodes still sends everything over its links |
| named by the file's stamps, with a checksum inside | that is the rule by which all else counts as unchanged, and it needs no new format. A snapshot that is saved again shares no pack with the old one |
| 64 sets, each with its own order of use | no job needs an account of the whole, so none can leave a wrong one |
| a lock for each pack, which a job waits 2 s for | a killed job's lock ends with it, and a suspended job costs the others one wait in 10 s |

A check may be shared because any look at a file after a job's instant proves it, whoever made it. The job's own listing must still name that inode. Checks that began before the job's first one do not count.

With packs a later launch took 9.7 to 10.2 s, where no cache takes 13.7. Three other runs, while the machine's load average rose to 500, took 11, 24 and 55 s. I did not find out whether packs made that worse.

## Why a snapshot misses its targets

One task alone makes 266 operations. Of those 104 read the snapshot or prove a read, about 105 are planning, and 19 the look at its pins after the instant. The rest are the root's way to its files, the trace, the script and the report.
Planning lists the script's ancestors and the environment's directories of packages, to pin them and to warn of installs. squashfuse does neither, and gets the script for nothing.

Packs remove only the first part, so a repeat still costs 148 a task. A snapshot that is saved with `--order` has half as many packs to read, and gave 2,665 to 2,722 for a target of 2,620.
The next thing to try is to keep the pins on the node too, and prove each by one stat. That would leave about 60 a task.

## Yielding

| a bystander's mean ms | beside plain readers | beside cached jobs |
|---|---|---|
| 20 jobs at 400 operations a second, which is the queue of 100 at 2,000 | 1,061 | 972 |
| one job of 1 or 8 nodes on storage that is 90% busy, against one reader | 173 | 180, 175 |
| `stress-many-jobs-starve-bystander` with 30 jobs and 500 files: median, worst | 350, 436 | 397, 2,144 |
| the 16 tasks' later launch; with packs | 92 to 98 | 117 to 140; 90 to 93 |

In the last row plain tasks count as eight readers, since each pair runs in step. A job takes about 100 threads, so **100 jobs were only simulated**: 1.06 to 1.18 times.
A simulated job of 100 nodes or more gives 0.91 to 1.09 times one reader on near storage that is 90% busy, and 1.23 to 1.29 on far.

## One rule for directories: tried, and not kept

Naming the mount point no longer costs more: 3,254 operations, against 3,342. I built two ways to delete rules all the same. Each ran on one node, with 3,000 files 2 ms away.

| design | case | today's rules | it |
|---|---|---|---|
| one budget and no patterns: a use earns a quarter of a guess, and a right guess four | `mixed`: operations | 1,274 | 3,264 |
| | `stack --shuffle`: seconds | 7.9 | 20.7 |
| only the sweep guesses in software | `stack`: seconds | 9.7, 7.3 | 12.9, 10.3 |

A rank that takes a few files of each directory makes enough guesses right by chance to earn more. In a shuffled order a guess is proved right far too late, while coming back to a directory shows early.
So the rules stay. Guesses for a shuffled order now need the same evidence as the sweep, and what code or a trace names is no such evidence.

## One large launch

These are seconds for `stack` with `--compute`, three runs each in turn. The last three rows have 3,000 files.

| | 9491830 | main without these changes | with them |
|---|---|---|---|
| 6,000 files on 4 nodes of 2 ranks: first launch | 12.2, 12.5, 14.2 | 13.3, 13.4, 14.1 | 12.8, 13.7, 13.2 |
| second launch | 5.4, 5.4, 5.3 | 5.3, 4.7, 5.3 | 5.2, 5.3, 5.2 |
| snapshot | 10.0, 7.4, 9.2 | 8.3, 6.8, 8.1 | 7.0, 8.4, 8.1 |
| second launch, 20 ms away | | 5.1, 5.0, 5.2 | 5.2, 5.0, 5.0 |
| shuffled | | 2.9, 2.8, 2.8 | 2.8, 2.6, 2.9 |
| with the root killed | | 3.9, 3.7, 3.7 | 3.8, 3.8, 3.7 |

## Wrong guesses

- I took a later launch's 500 spare stats for ranks passing a directory's turns. Their times showed that they came after the ranks had ended.
- One task on idle storage showed almost no wrong guess. They come only when storage is busy, which is when they do harm.

## Left

On slow storage a job of one node stats the mount point about once a second, apparently to see whether it should hand over, though it has nobody to hand over to. That was 5% of the operations at 300 a second.
