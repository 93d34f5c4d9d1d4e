# At a site, a step with `--multi-prog` or `--bcast` before `--chdir=/treecache/...` runs in `/tmp`, finds no input, and the job completes
Case: `clients-site-multi-prog-runs-in-tmp`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: wrong answer
- Promise: S10, "Such a step fails and says so" (centre-jobs). Neither stated exception applies: srun has no `--prolog`, and runs in the batch script.
- Trigger: plain use; only the order of srun's options matters.
- Shows: both tasks count 0 of 3 files in `/tmp`, and the job is `COMPLETED`; only Slurm prints a line. 3 of 3 (Slurm 24.11 and 22.05), and once by hand with `--bcast`. With `--chdir` first, the step is refused.
- Cause: launch/taskdir.go:taskDirs uses cmdline.Parse, which stops at the first option that cannot be wrapped or is unknown. By the code, `--container-*`, `--uenv` and any plugin's option with a separate value do the same. cachedWorkDir has the same blind spot under `run`.
- A fix to try: read the options with cmdline.Components, which goes on past those.
