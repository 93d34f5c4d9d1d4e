# A program that adds the working directory to `sys.path` imports live code

Case: `program-adds-working-directory`. Section: 13. Status: open.

**Found by** an independent tester (a model), with [the other ways to live code](submit-runs-live-code.md).

**How it shows.** Code is frozen by `submit --software .`, and edited while the job waits. The rank is a console script that calls `sys.path.insert(0, "")`, as `uvicorn` does. It imports the edited module, and the job exits 0.
With `srun --chdir={treecache}$PWD` it imports the frozen one.

**Cause.** The ranks' working directory is live storage, so that they can write output by relative paths.

**Tried and failed.** [A watch on the live files](../outline.md#a-watch-on-live-files) was built in 978b4c6a, and removed. It failed this job, and also right ones.

**Other options.** These were weighed, and none was built.

| option | trouble |
|---|---|
| set `PYTHONSAFEPATH` | It stops only the entry that Python itself adds, and so also a script's imports from beside it. |
| refuse every rank that starts in frozen code | That is the usual job: `submit --software .` with `srun python train.py`. |
| start every rank under the prefix | Output by a relative path then gives `EROFS`. |
| refuse the programs that are known to do it | A list of names is a guess, and the user's own script can do the same. |
| put a `sitecustomize` on `PYTHONPATH` that leads imports to the prefix | It runs made-up code in each Python of the job, hides any other `sitecustomize`, and `-I` passes it by. |
