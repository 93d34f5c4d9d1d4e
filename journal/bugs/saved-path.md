# A script that a job installs names the prefix, and cannot start later

Case: `saved-path`. Section: 12. Status: open.

**Found by** an independent tester (a model) of the limits that the documents admit.

**How it showed.** Its `#!` line held `sys.executable`, under the prefix.

**Cause.** Python finds its packages from the path by which it was run, so that path must have the prefix.

**Fix.** None within the design: rule 4 bars a namespace with no flag, and rule 5 bars guessing which programs save the path.

**Tried and wrong.** A venv's Python 3.11 was run from under the prefix, and told its real path: once by `PYTHONEXECUTABLE`, and once as its own name.
Both gave a real `sys.executable`, but also the real `site-packages`, so that none of its packages would be cached.
