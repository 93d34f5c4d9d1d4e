# In a job of several machines, a node's own symlink into storage that is repointed during the job leads to the new release, so a rank mixes two versions with no error
Case: `core-repointed-local-link-mixes`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: silent wrong answer
- Promise: B1, C1 ("no rank gets new content or a mixture"). The cache serves such links, and no listed limit covers them.
- Trigger: No fault and no race. Two local symlinks (such as /opt/NAME/current) lead into storage. Both are repointed with `ln -sfn` after a rank has used one. Neither is named by a flag.
- Shows: The rank reads `old` by one link and `new` by the other, and the node exits 0. In the control (one machine) the second gives ESTALE. 2 of 2 runs; the control passed each time.
- Cause: storage/entry.go:passThrough reads the link as it is now, and never looks at its ctime. The planner pins nothing on a mount that is not served.
- A fix to try: Refuse a local link whose ctime is after the instant, and a miss in a local directory that has changed.
