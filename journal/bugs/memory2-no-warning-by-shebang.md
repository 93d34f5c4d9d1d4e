# `--snapshot` gave no warning of an install in an environment that a script leads to

Case: `memory2-no-warning-by-shebang`. Section: none, a new find. Status: fixed.

**Found by** an independent tester (a model) of the fixes to snapshots and memories.

**How it showed.** A project was saved with its `.venv`, a package was upgraded, and a script whose `#!` line names that venv ran the old one in silence. So did a script that activates the venv itself, and a job with `R_LIBS` in the tree.

**Cause.** A launch looked only at the installations that hold the job's pins, which lack the interpreter, and at `PYTHONPATH`.

**Fix.** It also looks at the interpreter's installation, and at R's and Perl's search paths. Since no script is read, the header now names the tree's 8 shallowest directories of packages, and every launch checks those.
That costs a launch up to 8 listings and stats, and may warn of an environment that the job does not use. The field lies where earlier releases wrote zeros, and they pass over it.
What is left: a script that activates an environment beyond those 8, or one in a snapshot that was saved before this fix, still gets no warning.

**Test.** `TestAnInstallIsNoticedWhereNeitherCommandNorPathLeadsToIt`, seen to fail in all three forms without the fix. `TestTheLongestMarksFitTheLongestHeader` guards the header's room.
