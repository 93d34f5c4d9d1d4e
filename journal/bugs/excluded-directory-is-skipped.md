# By the prefix, a directory that `--exclude` names is a symlink, which `find` and `os.walk` do not enter

Case: `excluded-directory-is-skipped`. Section: 5. Status: open.

**Found by** an independent tester (a model) of the clients.

**How it showed.** `find {treecache}/project -type f` left out all below the excluded directory, and exited 0.

**Cause.** A symlink to storage stands in for it, so that a program which finds it from its own path can write there.

**Fix.** None. As a directory it would be frozen and read-only, which `--exclude` exists to prevent, and to pass writes on would break rule 2. A bind mount needs a user namespace.

**Test.** The script, expected to fail.

**Tried and wrong.** A trial build listed the link as a directory, in the hope that walkers would enter it or fail aloud. `find`, `os.walk`, `tar` and `grep -r` all still left it out, with no error.
To fail the job when its parent is listed would fail every Python import from there.
