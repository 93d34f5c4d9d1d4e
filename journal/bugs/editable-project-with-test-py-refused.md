# A frozen `pip install -e .` project with a `test.py`, or beside a second editable project, was refused when its job started

Case: `editable-project-with-test-py-refused`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** By the prefix alone, `python train.py` at the project's top was refused: 'your "test" would then hide another module'. So it was if two editable projects each had a `setup.py` or `tests`, or if a plain `datasets/` had the name of an installed package. All four ran at a7cbcbe9.

**Cause.** Since 134ba3c1, any name that Python also finds elsewhere kept the project off `PYTHONPATH`.

**Fix.** A directory with no `__init__.py` hides no regular package or module, so it counts only against another namespace package. And `test`, `tests`, `setup` and `conftest` do not count if the ranks' script lies beside them, since that script gets them anyway. With a script elsewhere they still refuse the launch.

**Test.** `TestAFrozenEditableProjectHidesNoOtherModule`.
