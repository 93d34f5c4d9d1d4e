# A frozen editable project cannot write to results that it finds from its package

Case: `editable-project-cannot-write-results`. Status: open.

**Found by** an independent tester (a model).

**How it shows.** At a site, `pip install -e .` names the project's top, and the package finds `results/` from its `__file__`. A script in `scripts/` gets `EROFS` when it saves there, though `submit --exclude` names it. At a7cbcbe9 it saved.

**Cause.** Since 480cadb8 the project is on `PYTHONPATH` under the prefix, which is read-only. That comes before the package that is in place.

**Why it is open.** No plain rule was found, and none was built. The project could be added only if it has code that cannot be in place. But `scripts/` is such code, since Python can import any directory, and that is the job which fails. Without the addition, [such code is live](editable-project-stays-live.md), which is worse.

**What to do.** Find output from the working directory, as with `Path.cwd()`, or move the package to `src/`.

**Test.** `testbed/known/testdata/editable-project-cannot-write-results.sh`, which is expected to fail.
