# An upgrade fails a frozen job that would have loaded the frozen library

Case: `frozen-library-by-search-path-kills-job`. Status: open.

**Found by** an independent tester (a model).

**How it shows.** The job has only the prefix. An extension has a RUNPATH into its environment, and the library there is upgraded while the job waits. The job fails, though `LD_LIBRARY_PATH` leads to the frozen library, or that is loaded already. At a7cbcbe9 it ran. The message names the `--in-place` that serves it.

**Cause.** [The check of libraries](../outline.md#rpaths) takes every RPATH or RUNPATH for the way that the loader will go.

**Options.** These were weighed, and none was built.

| option | trouble |
|---|---|
| at the launch, skip libraries that `LD_LIBRARY_PATH` leads to | A child that resets the variable would load the new library in silence. It does not help with one that is loaded already. |
| at each open, read the caller's variables and mappings | It repeats the loader's search, with RPATH and RUNPATH told apart at each step. For an exec, the new variables are not yet in `/proc`. A mistake is a wrong answer. |
| remove the check | [The old bug](frozen-extension-loads-live-library.md) was a wrong answer with exit 0, which is worse. |

**Test.** `testbed/known/testdata/frozen-library-by-search-path-kills-job.sh`.
