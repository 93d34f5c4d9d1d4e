# Shell ranks that work on slow storage flood it, and reads through the cache fail

Case: `shell-ranks-starve-root`. Section: 13. Status: open.

**Found by** the developer (a model) of [the benchmark](../whole-launch.md), which was then changed to set no `PWD`. The product was not.

**How it showed.** 480 ranks began as shells, six directories deep on storage that serves 20 operations a second. The first reads by the prefix failed after 94 s, before any had succeeded.
With no `PWD`, all had their data in 10 s. No answer was wrong.

**Cause.** Each shell walks to `PWD` as it starts. Walks that overlap each ask storage about every name, and the root's fetches queue behind them for longer than a read may wait.

**Fix.** None. Start such a job under the prefix, by `--chdir`.

**Tried and wrong.** Each was run once, as a change to the case's script.

| way | result |
|---|---|
| give shells no `PWD`, which they then work out for nothing | reads fail as before if the script starts a second shell (`nested`) |
| a node's ranks take turns to walk there first | all had their data in 11 s, even so. But `exec` would then ask storage on behalf of ranks that never do, and a stopped rank would hold up the rest |
| no `PWD`, but the launcher enters the directory for each rank, as `srun` does | reads fail as before. That walk comes before treecache runs, so neither way can reach it |
