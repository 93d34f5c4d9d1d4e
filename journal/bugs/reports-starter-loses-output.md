# `python $(which tool)` lost the tool's output
Case: `reports-starter-loses-output`. Section: 5. Status: fixed.

**Found by** an independent tester (a model) of other projects' bug reports.

**How it showed.** A file that the tool never closed had 0 of its 100 lines, with exit 0.

**Cause.** `PATH` led first to a starter, a file that the cache made up. With no flag that had ended already, but `--software` still put them there. Its Python half ran the script in a temporary module.

**Fix.** The starters are gone, and `.treecache-scripts` is never on `PATH`. It holds only a venv's second `pyvenv.cfg`, and symlinks to real files. The cost: under `--software`, a console script that a rank's own program starts runs the interpreter of its `#!` line from storage. Of such a script's 100 modules, 100 came by the prefix before, and none does now. As the rank's own program it still gets all 100. `--in-place` caches both.

**Test.** `TestASearchOfPathFindsTheRealFile`, seen to fail without the fix.
