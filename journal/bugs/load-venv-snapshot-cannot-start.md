# A snapshot of an ordinary venv cannot start with over 8 ranks a node, or under plain `treecache run`: its interpreter gives ESTALE
Case: `load-venv-snapshot-cannot-start`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Every rank's `bin/python3` gave `ESTALE`, and the job exited 126.

**Cause, fix and test.** Those of [`load-link-in-snapshot-gives-estale`](load-link-in-snapshot-gives-estale.md). Here treecache's own wrapper took both ways to the link. The case is right 5 of 5.
