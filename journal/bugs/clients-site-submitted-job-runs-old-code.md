# At a site, a job that a rank submits inherits `/treecache` in the search paths that `--software` changed, and runs old code even under its own `treecache run`
Case: `clients-site-submitted-job-runs-old-code`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: wrong answer
- Promise: L28, "Jobs that you submit with `sbatch` or `qsub` do get the ordinary paths" (flags); S11, "Each launch takes its own view"; B1.
- Trigger: plain use: a program that submits the next job of its chain, with `PYTHONPATH=$PWD/src` and `--software .`. The user never types `/treecache`.
- Shows: the next job has `PYTHONPATH=/treecache/.../src`. Its first plain `python3` starts the automatic cache, and updates a module. The ranks of its `treecache run --software .` then import the module as it was before, and the job exits 0; so do those of a plain `srun`. 3 of 3 (Slurm 24.11 and 22.05). The same scripts are right if the first launch has a prefix in `/tmp`.
- Cause: launch/shim.go:makeHostShims makes no `sbatch` shim if `Spec.SitePrefix`, and leaveJob's `plain` keeps that prefix, "which later jobs have too". But there it leads to another, frozen view. `auto-second-run-runs-old-code` is the same end from a path that the user chose.
- A fix to try: at a site too, take off at submission the prefixes that treecache itself has added. A launch with another prefix should also relocate `/treecache` in search paths to its own.
