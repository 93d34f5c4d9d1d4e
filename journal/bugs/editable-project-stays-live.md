# A frozen project that was installed with `pip install -e .` was imported live

Case: `editable-project-stays-live`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** `scripts/train.py` imported an edited module and a namespace package from the project's top, with exit 0.

**Cause.** The top holds the working directory, so only its packages could go in place, and the rest was dropped in silence. Modules that setuptools maps one by one, and other tools' import hooks, were not seen at all.

**Fix.** Unless Python looks there first under the prefix, the launch is refused and gives the `PYTHONPATH` that serves it. Directories that another hook names go in place, or the launch is refused. For code that is not frozen, the launch says what it leaves.

**Test.** `TestAFrozenProjectsEditableInstallIsServedOrRefused`.
