# A frozen editable project's file hid Python's own module of that name

Case: `editable-project-hides-standard-module`. Status: refused.

**Found by** an independent tester (a model).

**How it showed.** The project had a `statistics.py` at its top. With no cache, `scripts/train.py` imported the standard module. The frozen job imported the project's, printed a wrong mean, and exited 0.

**Cause.** 480cadb8 put the project on `PYTHONPATH`, which comes before all that is installed. It compared the project's names only with one `site-packages`, and passed over names such as `scripts` and `tests`.

**Fix.** The project is not added if any name that can be imported from its top is also in the standard library, or installed: in the environment, by a `.pth` file, by the user or in a venv's base. The launch is then refused, and names the module.
A script at the project's top finds that module first anyway. It runs if the project's packages can be in place for its children. See [editable-installs.md](../editable-installs.md).

**Cost.** A project with a `test.py` or a `utils.py` can be refused though the job never imports the other one.

**Test.** `TestAFrozenEditableProjectHidesNoOtherModule`.
