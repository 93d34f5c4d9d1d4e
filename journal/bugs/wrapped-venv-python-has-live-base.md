# A frozen venv's Python ran on its live base if a wrapper started it by its full path

Case: `wrapped-venv-python-has-live-base`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** `srun WRAPPER ENV/bin/python train.py` had the frozen packages and the live standard library, with exit 0.

**Cause.** An argument gained the plain prefix, where `pyvenv.cfg` leads back to storage.

**Fix.** An argument or variable that names an environment's `bin`, or a program in it, leads to [the twin](../starters.md), as `PATH` does.

**Test.** `TestASearchOfPathFindsTheRealFileInAFrozenJob`, seen to fail without the fix.
