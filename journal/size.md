# How could the product get down to 30,000 lines?

It had 36,490 at 3a6e60b, which the tables below are of, and has 38,040 at 879a527. So **the limit is missed by about 8,000**. No tidying closes that gap. Only dropping documented features does.
This entry gives the price of each.

    git ls-files '*.go' | grep -v '_test.go\|^testbed' | xargs cat | wc -l

## Where the lines are

Folders that have moved are counted under today's names. `memory` includes `root/remember`.

| area | 3764adb | 3a6e60b |
|---|---|---|
| `peer` | 5,582 | 6,323 |
| `launch` | 2,674 | 3,778 |
| `front` | 3,263 | 3,622 |
| `snapshot` | 2,810 | 2,925 |
| `storage` | 2,902 | 2,908 |
| `supervisor` | 3,840 | 2,824 |
| `root` | 2,200 | 2,470 |
| `root/ledger` | 2,407 | 2,271 |
| `cmd` | 1,929 | 2,183 |
| `plan` | 1,743 | 1,956 |
| `memory` | 1,142 | 1,384 |
| `job` | 728 | 1,122 |
| `view` | 921 | 1,027 |
| `item` | 830 | 843 |
| `status` | 512 | 498 |
| `topology` | 319 | 356 |
| **all** | **33,802** | **36,490** |
| of which, lines of comment | 3,951 | 4,497 |

Between the two commits, [the relay](guarded-bind.md) went (975 lines), as did [the ledger's floors](ledger-one-quorum.md) (about 400), [placeholders](failed-searches.md) and
[the memory's own format](memory-as-snapshot.md). More came in: [referrals](referrals.md), [slow links](slow-links.md), [centres' quirks](centres.md),
[the broadcast](start-at-scale.md), [site snapshots](site-snapshots.md) and [the rules for installed software](installed-only.md).

## What tidying found

I expected some hundreds of lines of dead and repeated code. There were a few dozen.

| search | found |
|---|---|
| `deadcode -test ./...` | nothing |
| `deadcode ./cmd/treecache` | the ledger's `NewHeap`, which another package's simulation needs |
| names that only tests use, or that are only written, by `go/types` | `Topology.Machines`, deleted; `Root.Unkept`, which a test asserts on; the test helper `loadertest` |
| runs of six like lines | in the product, among the first 40 pairs: only import blocks, tables and commands' declarations |
| reading `launch`, `supervisor`, `status`, `job`, `snapshot/save` and most of `cmd` | listing processes, reading their environments, short socket addresses and replacing a file were each written two or three times |

Those four are now written once, in `job`. With their comments and imports, that saved nothing. The pass as a whole *added* 115 lines, since it took some 70
assignments out of conditions and spelled out terse comments. It also removed four imports that ran upwards. A fifth, from `root` to `plan/imports`, stays: `plan` imports no process's code, so it now counts as a library below them. `internal/layers_test.go` keeps the layers.
`peer`, `root`, `storage`, `front`, `plan` and `view` were searched by the tools but not read through.

## A search for duplicate mechanisms

`cmd`, `launch`, `snapshot`, `status`, `job` and `front/bypass` had 10,676 lines at dab1b6b. I read them whole, looking for two mechanisms with one job, and for
code that a library could replace. The commands alone look like four ways to start a job, so I expected a thousand lines. **I found 117.**

| change | commit | lines |
|---|---|---|
| flags fill in the `Spec`, with no `Options` between | fac0c7b | -24 |
| `run`, `start` and `local` share one session, and an agent's settings are one value and not five flags | 820428f | -28 |
| `shellescape`, for two quoting functions | 08567c3 | -19 |
| agents get the job in the job file's encoding | 17c60fe | -18 |
| one dispatch for all internal commands | 50604dc | -28 |
| *added:* what each switch gains, and why it is off | 1fb92b2 | +105 |
| *added:* comments that stand without the journal | 65dfb27, 74e9a77 | +45 |
| *added:* answers to [a new user's mistakes](first-mistakes.md) | e120766, 1a27740 | +79 |

The rest was already shared, or pays. Savings here are estimates from reading, and none was built but the first.

| idea | would save | why not |
|---|---|---|
| a save decodes and compresses unchanged chunks again, and does not copy their frames | 45 | Saving a conda environment of 1.9 GB again, on 4 busy cores, took 6.6, 7.9 and 8.2 s in place of 2.8, 3.3 and 3.9, and 20 CPU seconds in place of 6 or 7. |
| one path to start nodes for `local`, `node` and the agent | 30 | All three call `supervisor.Start`. What is left is what differs: who picks the ports, and what "ready" leads to. |
| `local` as `run` with agents | nothing | It must still start ranks and join their lines, and would gain a process for each node. |
| one launcher for Slurm and ssh | 100 | Both already run the same agent by one interface. What is Slurm's own is its broadcast and its probe for dead hosts, without which [a start sends 125 GB, or aborts](launching.md). |
| one writer for snapshots and memories | 20 | Both use `pack.Writer`. A save knows its tree first, and a memory learns it by fetching. |
| one walk for `diff`, `verify` and saving again | 10 | `diff` and `save` share the scan. `verify` reads chunks, and walks no tree. |
| `stop` over the socket that reports changed files | 10 | The lock that it uses now is needed anyway, to sweep killed jobs. |
| no `SEEK_HOLE` in a save | 55 | A sparse file of 256 GiB would be read whole. |
| Prometheus's client library; `text/tabwriter` | nothing | The 50 lines are names and help texts. The report's rows are one `Fprintf`. |
| a library for host lists | 70 | It would replace only the ranges. The other 230 lines read files as people type them. |
| `errgroup` for a save's ordered tasks | nothing | It does not deliver in order, and waits for calls that stalled storage may never end. |

## What could go

Lines are those of the files named. Hooks elsewhere would add a little. Seconds are from the entries linked, at their commits and on their machines, so compare them only within a cell.

| mechanism | files | lines | without it |
|---|---|---|---|
| saved snapshots | `snapshot` but for what memories use, `front/unpack`, their commands | 2,770 | Full `stack` on one node takes 8 s from a snapshot, and [75 s](one-plan.md#where-it-ends) in a first launch. Stored snapshots must keep opening, so only saving could really go. |
| of which, unpacking | `front/unpack` | 650 | That launch takes [55 s](dense-launches.md#where-it-ends) through FUSE. `import` is not unpacked anyway. |
| of which, `diff`, `verify` and saving only what changed | three files in `snapshot` | 340 | Each save reads the whole tree, and nobody can ask what is stale. Launches are unaffected. |
| `run`, `start` and `stop` | `launch` but for `software`, `hostlist` and `doctor` | 2,650 | Users script `plan`, `node` and `exec` themselves, and copy the program and the key to each host. |
| of which, the broadcast | `launch/broadcast`, `description.go` | 250 | `srun` sends [2 GB](start-at-scale.md) to start 9,600 nodes. |
| finding software, and giving it the prefix | `launch/software`, `job/program.go`, `rank/relocate.go`, `view/scripts.go` and their kin | 1,860 | Nothing is cached with no flag. Users write the prefix into each search path, and a venv's base stays on storage. A Python job with no cache costs [347 to 411 operations a node](installed-only.md#what-a-node-costs-storage), against 48 to 59 with no flag and 4 with `--software .`. |
| memories | `memory`, `root/remember`, their command | 1,460 | Each launch is a first one: [132,124 operations for `stack` in place of 42,518](remembered-launches.md#results), and [15 s for `import` in place of 10](memory-as-snapshot.md). |
| following Python's imports | `plan/imports`, `plan/pyc` | 660 | A first `import` takes [21.5 s in place of 9.4](one-plan.md#what-each-was-worth). |
| guessing in directories | `plan/directory.go`, `root/sweep.go` | 500 | Small `stack` takes [8.2 to 8.8 s in place of 7.7](one-plan.md#what-each-was-worth) with any one of its three parts off, and `cat dir/*` 4.8 in place of 2.6. |
| warming | `front/warm` | 420 | Small `stack` with 16 ranks took [13 s in place of 5](dense-launches.md) while directories were not warmed. |
| serving in place | `supervisor/mountns` | 350 | Software with RPATHs, R and Julia stay on storage, and nothing is unpacked. |
| `doctor` | `launch/doctor` | 270 | A machine's faults show only in a job's errors, and nothing measures its clock against storage's. |
| the loader's guesses | `plan/loader`, `plan/code.go` | 270 | An MPI program starts in [1.9 s in place of 1.3](one-plan.md#what-each-was-worth), and `import` in 10.4 in place of 9.4. |
| making misses ahead, and spacing ranks out | `plan/misses.go`, `mount/convoy.go` | 200 | Ranks in step pay [about 100 µs](dense-launches.md#where-it-ends) for each of `stack`'s 400,000 misses. |
| noticing reads around the cache | `front/bypass` | 170 | [The report](report.md) says "served" of a job that mostly read storage. |
| fetching input while the stack loads | `root/input.go` | 130 | Sharded input takes [47 to 49 s in place of 44 to 45](input-while-loading.md). Reading in step does not change. |
| `--prometheus` | `status/prometheus.go` | 50 | Centres convert `--json` themselves. |

These carry a promise, and cannot go: `storage` (2,910 lines, promises 1 and 4), the ledger (2,450, promise 2 under faults), keepers and referrals (980, promise 2 once
caches evict), deadlines and failed searches (610, promise 3), the hold and preloads (440, no `EIO` from overload) and the test for slow links (180, no error on healthy nodes).

## Ways to the limit

| way | drops | saves about | price |
|---|---|---|---|
| the cheap cuts | `doctor`, the loader's guesses, bypass, early input, `--prometheus`, `diff` and its kin | 1,230 | Small, and not enough. |
| a bare cache | those, `run`, finding software, in place and unpacking | 6,740 | Every job needs a hand-written script, and a dense snapshot takes 55 s for 8. |
| no reuse between launches | those, memories, misses ahead, and all of `snapshot` | 6,570 | Every launch is a first one, which loses to staging on `stack`. Stored snapshots no longer open. |

Either of the last two breaks programs that follow the manual, so none was taken. I would make the cheap cuts only if nobody uses them, and raise the limit.

## A search after 57faf446

The aim was to pay for new fixes, and end with no more than that commit's 471,858 tokens. This search removed about 3,000, of the 10,000 that were needed.

| tried | result |
|---|---|
| [reusing pages](later-launch.md#reusing-pages-was-removed) and [parcels](stream-costs.md#parcels-were-removed) | Removed. They were nearly all of the gain. |
| [the roster](keeping-storage-busy.md#what-the-roster-gains) and [known listings](known-listings.md#counted-again-and-kept) | Kept, since each saves operations. |
| `deadcode`, and a search for fields that are never read or never written | Three functions and a field. `ledger.NewHeap`, `status.Summarize`, `Root.Unkept` and `Listing.Pages` serve only tests, but of other packages, so they stay. |
| a search for runs of 44 tokens that stand twice | 27 pairs, the longest of 84 tokens. Those that I read differ in meaning, or would cost as much to join. |
| one package for a process's files in `/proc` (54b368f8) | It has the one parser of status files, and saves little. The four types for a process remain. |
| one way to run the build that began a cache | Not merged. One compares build IDs and runs the program where it is. The other compares inodes, and runs a copy. They share only the call of `exec`. |

## A search after d0525c56

The goal is still 471,858 tokens. The product had 481,122 at d0525c56, and has 508,769 at 058bdfb8. **So the goal is missed by 36,911.** This search removed 410.
Tokens are those of Go's scanner, less semicolons, in `cmd` and `internal` without tests.

| folder | d0525c56 | 058bdfb8 | change |
|---|---|---|---|
| `launch` | 73,810 | 75,875 | +2,065 |
| `cache` | 62,707 | 65,140 | +2,433 |
| `root` | 43,697 | 49,273 | +5,576 |
| `mount` | 42,281 | 43,414 | +1,133 |
| `image` | 43,238 | 43,215 | -23 |
| `supervisor` | 37,770 | 37,946 | +176 |
| `storage` | 34,999 | 37,206 | +2,207 |
| `site` | 34,865 | 34,197 | -668 |
| `prefetch` | 30,480 | 31,142 | +662 |
| `cmd` | 23,850 | 25,061 | +1,211 |
| `ledger` | 15,923 | 15,923 | 0 |
| `control`, which replaced parts of `launch` and `site` | 0 | 10,916 | +10,916 |
| `job` | 10,314 | 10,760 | +446 |
| `view` | 6,758 | 7,113 | +355 |
| `item` | 6,568 | 6,613 | +45 |
| `sys` | 5,662 | 6,338 | +676 |
| `status` | 4,139 | 4,333 | +194 |
| `topology` | 2,277 | 2,519 | +242 |
| `window` | 1,784 | 1,785 | +1 |
| **all** | **481,122** | **508,769** | **+27,647** |

### What was removed

| change | commits | tokens |
|---|---|---|
| `sys/timed` has the waits with a limit | 646d6d77, 058bdfb8 | -78 |
| the mount and the handover share a parser of `/proc/PID/stat` | c9f84a55 | -19 |
| `loadertest` is in `testbed`. That is only a move: the program never held it. | b7513cf6 | -313 |

I expected about a thousand from the waits. But a call is little shorter than the `select` that it replaces, and the package has 350 tokens.
Each caller keeps its limit, and counts a suspension or not as it did. The root's `within` stays, since it runs on the simulation's clock, and so does the epilog's poll, whose limit is in real time.

| also tried | result |
|---|---|
| `deadcode`, and a search by `go/types` for what is never called, read or written | Nothing is dead. `ledger.NewHeap`, `status.Summarize`, `Root.Unkept` and `fuse.IncompleteAt` serve tests of other packages. |
| runs of 34 tokens that stand twice, and of 62 with names ignored | 37 and 25 pairs, the longest of 117 tokens. Most are tables and commands' declarations. I read seven of the others, and to join any would save a few dozen tokens at most. |
| functions with one name in two packages | Of 27 names that I read, three have the same logic twice, each in under 60 tokens. They stay. |
| `root/secure.go` as a use of `root/walk.go` | Read, and not built. Securing goes in batches with rests, follows no symlink, leaves out what the memory has, and never tries again. The walk would need a hook for each. |
| `control`, `launch/hosts`, `launch/submit`, `launch/wrap`, `root/queue` and `root/delegate.go` | The searches found one repeat, of 42 tokens. Only half of `submit` was also read. |

### What would reach the goal

None of these was cut. Tokens are those of the files named, at 058bdfb8, and hooks elsewhere would add some. Times are from "What could go" above, and were not measured again.

| cut | files | tokens | what users lose |
|---|---|---|---|
| the site installation | `site`, its commands, and its files in `launch`, `supervisor` and `status` | 48,747 | `/treecache`, jobs with no treecache command, paths that outlive a job, and job records. |
| of which, passing the prefix between launches | `site/handover` | 6,097 | A later launch of a job could not take over `/treecache`. |
| memories | `root/remember`, `image/memory`, `image/kept`, their command | 19,925 | Each launch is a first one: 89 s in place of 30 in the README's test on one machine. |
| saving snapshots | `image/save`, `image/versions`, their command | 19,329 | The fastest launch, and `submit` with it. Stored snapshots must still open, so part of `versions` would stay. |
| `submit` | `launch/submit`, `software/frozen.go`, its command | 6,988 | A queued job runs whatever is installed when it starts, and users save snapshots by hand. |
| serving in place | `supervisor/mountns`, `inplace.go` | 4,584 | Modules and wrapper scripts stay on storage, except at a site. |
| following Python's imports | `prefetch/imports`, `prefetch/pyc` | 4,444 | A first `import` takes 21.5 s in place of 9.4. |
| guessing in directories | `plan/directory.go`, `plan/sweep.go` | 4,220 | `cat dir/*` takes 4.8 s in place of 2.6. |
| warming | `prefetch/warm` | 2,584 | Small `stack` with 16 ranks took 13 s in place of 5. |
| \* advice on snapshots and lookups | `advice.go`, both `lookups.go`, `savable.go`, `status/snapshot.go` | 3,747 | A large launch is not told how to spare storage, or to start sooner. |
| \* `doctor` | `launch/doctor`, `site/checkup`, its command | 3,179 | A machine's faults show only in a job's errors. |
| \* `--readers` | `root/delegate.go`, `storage/split.go` | 2,240 | All input [crosses the root's one link](readers.md). |
| \* keeping cores awake | `prefetch/cores` | 2,080 | Path searches wait for sleeping cores to wake. |
| \* the loader's guesses | `prefetch/loader`, `plan/code.go` | 1,865 | An MPI program starts in 1.9 s in place of 1.3. |
| \* securing environments | both `secure.go` | 1,476 | `conda create` elsewhere can [kill a job](long-jobs.md) at any age. |
| \* noticing reads around the cache | `mount/bypass` | 1,437 | The report says "served" of a job that mostly read storage. |
| \* edges of shards | `root/edges.go` | 614 | Some chunks of input that does not fit are [fetched twice](shard-edges.md). |
| \* fetching input while the stack loads | `root/input.go` | 475 | Sharded input takes 47 to 49 s in place of 44 to 45. |
| \* `--prometheus` | `status/prometheus.go` | 451 | Centres convert `--json` themselves. |

The ten with a star come to 17,564, which is under half of the gap. With memories they would just close it. The site installation alone would too.
Either way takes away something that the README offers, so this is a choice of what the product is, and no tidying can make it.

## A search after a7cbcbe9

The product had 509,253 tokens at a7cbcbe9, and has 512,733 at b12f33cd, with the fixes since. **So the goal of 471,858 is missed by 40,875.** This search found almost nothing to delete, and with its tidying it *added* 1,137.

| change | commit | tokens |
|---|---|---|
| [the deadline and the guard leave the FUSE server](mount-split.md) | feef135a | +741 |
| one package reads other processes' files in `/proc` | 85994e5a | -17 |
| seven files with more than one job are split, so imports stand twice | 725764de | +113 |
| `srun` and `flux` share the reading of a long option, and a plan's wait uses `timed` | 1f987933 | -9 |
| steps are lifted out of the four longest functions | 2b25a618 | +334 |
| the lock on a kept pack loses a range that nobody gave | d67d5dda | -25 |

| also tried | result |
|---|---|
| `deadcode`; a search by `go/types` for fields that are never read or never set | That range, and what the last search found. The rest are keys that are compared whole, are encoded or decoded, or are set by tests. |
| the same for constants that are tested and never made, or made and never tested, and for interfaces' methods that nobody calls | No message, state or method has outlived the root's queue or the control tree. |
| comments that speak of earlier builds | That code opens stored snapshots and memories, or serves a job under which the installation was upgraded. Both must go on working. |
| `root/turn.go` and `storage/group.go`, read beside the queue | The first is now only the queue's driver. The second shares a file's own stat, where the queue's rounds share those of its ancestors. |
| runs of four like lines in the product, without imports | 217 pairs, of which 203 are alike only in shape. I read nine, and joined two. The others are such as opening a file and deferring its close. |
| runs of six in tests and `testbed` | 44 pairs. Three tests now start an idle shell through `testbed/shelltest`. The others that I read set up two different cases alike, and are clearer apart. |
| known listings, the roster and edges of shards | Kept, for the gains that their entries give. They were not measured again. |

The longest files are now `storage/entry.go`, with 474 lines, `root/fetch.go` and `storage/planner.go`. Eleven functions pass 60 lines.
The longest is `mount.Run`, with 125. It wires a mount process together in an order that matters, and each further piece would take six arguments or more.
