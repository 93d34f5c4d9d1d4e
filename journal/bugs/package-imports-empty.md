# A package whose `__init__.py` had changed was imported as an empty namespace package

Case: none. Section: 8. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A program added a directory under the prefix to `sys.path`. The `stat` of `__init__.py` gave `ESTALE`, the import succeeded, and the job failed only at its end.

**Cause.** To [spare pytest](pytest-neighbour.md), a look for that name outside the job's software never counted as one for code.

**Fix.** It counts if the directory's listing has the name, and the rank is then killed. pytest's looks fail in directories that have no listing.
An import from such a directory is killed anyway, since Python first tries `__init__` as a shared library. A huge directory, which is not listed for a lookup, keeps the old behaviour.

`pytest-neighbour` still exits 1. Nothing can prove a name missing in a directory that changed before it was listed, and an error must fail the job.

**Test.** `TestAPackageWhoseInitHasChangedIsNotImportedEmpty`, seen to fail.
