# No test passes over a crash

**The problem.** The root's process panicked two minutes into every job with a snapshot, and all tests passed. The supervisor replaced it, and no test ran that long. A panic in a prefetch was recovered, and only logged.

**Options.**

| option | result |
|---|---|
| search each test's standard error | An automatic cache and `treecache start` have no standard error that a test holds. |
| a variable that names a crash file | It would be a feature of the product, and `srun --export` and `env -i` drop it. |
| **a file named at link time** (`testbed/crashes`) | Every process of that build writes there, whoever starts it. Chosen. |

That build also recovers from no panic. `tcfault` and `tcbench` may be given any build, so they search its messages too.

**Timers.** Shortened timers would need a setting for each, and would test another program. The longest that runs during a job is five minutes. So `e2e/aged_jobs_test.go` runs six kinds of launch for 310 s, side by side and mostly asleep.
Longer times in the code are ages of files that are compared once, and are not crossed.

**A wrong turn.** The crash file was first to lie beside the programs, in `/tmp`. Each machine of the test centre has a `/tmp` of its own, so its crashes would have gone unseen. It lies in `/var/tmp`.
A test that mounts over that still hides it, and a lookup of it counts as an operation if `TREECACHE_TEST_ENV` lies directly in `/var/tmp`.

**Shown with the fix taken out.** With the nil directory put back, `TestEachKindOfLaunchOutlastsEveryTimer` itself passed, since recovery gave right answers. The run failed on the crash file, which had the panic in `Root.environments`.
