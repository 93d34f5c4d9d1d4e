# After `treecache start --software ENV`, later steps do not see a `pip install --user`, and silently run the environment's older package
Case: `clients-start-hides-user-packages`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: wrong answer
- Promise: L14, "If you install or remove packages between steps, later steps use that environment uncached, and say so" (user-guide). Its exception forbids changing an environment in place; here that is untouched, and the user never asked to cache `~/.local`.
- Trigger: plain use: a shared environment, a user with no `~/.local` packages yet, and an upgrade by `pip install --user` between steps (the script writes the file that pip would).
- Shows: the batch script imports version 2, and all ranks version 1. Neither the step nor `stop` says anything, and the job is `COMPLETED`. 3 of 3 (Slurm 24.11 and 22.05). Without `--software`, ranks import version 2.
- Cause: launch/software/environment.go:addEnvironment gives the environment `PYTHONUSERBASE={treecache}~/.local`, but calls `f.watch`, which would cover that directory, only `if !f.isInPlace(top)`. After `start`, a named environment is always in place.
- A fix to try: watch the user's base in that case too, and drop the setting from later steps when it has changed.
