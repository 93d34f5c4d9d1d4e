# In a user namespace, `--tmp-dir` may be a directory that root has given to another user
Case: `userns-hides-given-directory`. Group: `strangers`. Status: open.

**Found by** the developer (a model) who fixed [`userns-hides-directory-owner`](userns-hides-directory-owner.md), of which it is the rest.

**Why it is open.** The kernel shows that user and root alike there. Refusing every such directory was not tried, since that would refuse `/home` and `/var` too. Refusing only those that all can write to would still refuse `/var/tmp` and a centre's `/local/scratch`: their `stat` is the same as that of the case's directory. The user must name the other's directory for this to happen.

**Test.** `testbed/known/testdata/userns-hides-given-directory.sh`.
