# A script that a job installs names the prefix, and cannot start later

Case: `saved-path`. Section: 12. Status: limit.

**Found by** an independent tester (a model) of the limits that the documents admit.

**How it showed.** Its `#!` line held `sys.executable`, under the prefix.

**Cause.** Python finds its packages from the path by which it was run, so that path must have the prefix.

**Fix.** None within the design: rule 4 bars a namespace with no flag, and rule 5 bars guessing which programs save the path.

**Tried and wrong.** A venv's Python 3.11 was run from under the prefix, and told its real path: once by `PYTHONEXECUTABLE`, and once as its own name.
Both gave a real `sys.executable`, but also the real `site-packages`, so that none of its packages would be cached.

**Why it is a limit.** The path is used after the job, when no process of the user's need be on the node, and a missing name is answered by the kernel. So only something that root keeps there can answer, which is `/treecache`.
A prefix on shared storage would last, but [hangs every node with storage](seen-prefix-runs-strangers-program.md). The script still shows the bug.
A site's [other prefixes](../site-prefixes.md) are safe from other users, but lead nowhere between launches too.

An independent tester (a model) ran the script, which showed the bug, and agrees by reasoning that this is a limit.
