# A frozen `pip install -e .` project with a `test.py`, or beside a second editable project, is refused when its job starts

Case: `editable-project-with-test-py-refused`. Status: open, with no attempt yet.

**Found by** an independent tester (a model), whose note follows. Its fix is only a suggestion.

**Kind.** Regression of 134ba3c1; plain use; loud. `submit` accepts the job, and the refusal comes after the wait in the queue. The journal notes a `test.py` as a cost; docs/known-issues.md has no row for it.

**Promise.** U1 (the script needs no change), U6.

**How it shows.** On a shared node, a user with two groups runs `treecache submit --software . -- sbatch job.sh`, and the job runs `treecache run -- srun python train.py` at the project's top. It exits 1: 'the prefix alone cannot serve ".../lab" ... your "test" would then hide another module'. Any one of these is enough:
- a `test.py` beside `train.py`;
- `FORM=setup`: a second editable project (by a `.pth` path), and both have a `setup.py`. The advice is to rename `setup.py`;
- `FORM=tests`: both have `tests/__init__.py`, as Poetry makes;
- `FORM=datasets`: a `datasets/` with a script and no `__init__.py`, and an installed regular package `datasets`. Python would never let that hide the package.

In none of them does `PYTHONPATH` change what this job imports, since the script's directory is first on `sys.path` anyway.

**Runs.** Each of the four forms was refused at 49bea407 (one run each, the first twice), and ran the frozen code at a7cbcbe9. With `CENTRE=treecache` (whole nodes) the first form passes.

**Control.** `CONTROL=1` passes.

**Cause.** `software/editable.go`: `case first && f.PrefixOnly && hidden == ""`. `namesake` no longer passes over stray names, counts the top of every other `.pth` project, has `test` among the standard modules, and takes any installed name for a namespace package.

**Suggested fix.** When the script lies at the project's top, add the directory in spite of a namesake (only children elsewhere could differ), or pass over `test`, `tests`, `setup`, `conftest`, `docs`. Let a directory with no `__init__.py` count only against another namespace package. Refuse at `submit`, if at all.
