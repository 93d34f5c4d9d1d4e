# A file has changed on storage, and a node that may have it is silent

**The problem.** The root took a paused replica for one with no copy, asked storage, and published its `ESTALE` for the rest of the job ([the bug](bugs/paused-holder-makes-file-stale.md)).

**Options.** Only the last was built.

- Search every node before each second fetch. Every job with small caches would pay for that, though files rarely change.
- Publish nothing, and fail. Each retry would spend a fetch on a file that storage cannot give, and the error would end as advice to raise `--max-fetches`.
- Treat the item as having no fetch left, which fails with `EIO` while a node is silent. A large job nearly always has a node down, so a file that has really changed and is really gone would give `EIO` for good, and not the `ESTALE` that names the cause.
- Note the refusal in the ledger, and search every node. If all answer, the refusal becomes the answer. If some are silent, wait, and then fail with an `ESTALE` that nobody keeps.

The wait ends after two thirds of the deadline, counted from when searches began to find silence. So a dead node costs a run of changed files one wait, and not one each.

**Numbers.** Seven nodes, 200 files of 1 MB that have changed, and one node paused while another reads them all:

| pause | before | after |
|---|---|---|
| 4 s | 35 give `ESTALE`, and still do after the pause | no error, in 5 runs of 5 |
| 12 s | not run | no error, in 1 run |
| 30 s | not run | 18 give `ESTALE` after 18 to 19 s, and none on any node after the pause, in 1 run |

**Cost.** Nothing while no file changes. A changed file that the job has lost takes a search of all nodes. While any node is down, its `ESTALE` comes up to 19 s late, and is not cached.
