# Why was a missing path once fetched twice?

Two benchmark runs with no fault showed 2 in the `miss` column, and neither said which path.

A log of the stand-in's misses showed that the root makes none in those workloads, since listings answer them. All came from planning, which looks for `conda-meta`, `pyvenv.cfg` and the like.
The search for software, the memory and the check for installs each looked for themselves, and relied on the client to remember a miss.

With a client that keeps no miss, `stack` fetched one path 3 times, a snapshot's launch twice, and `import` 8 times. The usual client keeps one for 3 s, unless the kernel drops it first.
I did not see that happen, so this is the likely cause of those two runs, and not a proved one. NFS with `lookupcache=positive` would have shown it in every launch.

The planner now asks once about each path (`Planner.Has`), and the check for installs goes by the listing that it has already.
`TestPlanningSeeksNoMissingPathTwiceThoughTheClientKeepsNoMiss` failed on four paths before.

What ranks look up by storage's own paths is not the cache's. In `import` each rank does that for `lib`, beside the environment.
