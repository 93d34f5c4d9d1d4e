# A `__pycache__` made outside the job kills it

Case: `uncached-python-beside-job-kills-ranks`. Section: 12. Status: open.

**Found by** an independent tester (a model) of the limits that the documents admit.

**How it showed.** A rank's import in a directory that had just gained the name gave `ESTALE`.

**Cause.** A directory that changes before its first listing cannot show what it held at the instant.

**In part.** The root lists uncompiled packages early, and a long job [lists all of its environment](../long-jobs.md). To assume that only `__pycache__` came would miss a module that was removed at the same time, and run another in silence.

That was checked. A package that had gained `__pycache__`, and one that had lost a module too, showed the same names, mode, links, size, blocks and times. So no proof can admit the first.
