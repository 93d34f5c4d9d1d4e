# In a user namespace, `--tmp-dir` may be a directory that root has given to another user
Case: `userns-hides-given-directory`. Group: `strangers`. Status: open.

**Found by** the developer (a model) who fixed [`userns-hides-directory-owner`](userns-hides-directory-owner.md), of which it is the rest.

**Why it is open.** The kernel shows that user and root alike there. Refusing every such directory was not tried, since that would refuse `/home` and `/var` too. Refusing only those that all can write to would still refuse `/var/tmp` and a centre's `/local/scratch`: their `stat` is the same as that of the case's directory. The user must name the other's directory for this to happen.

**Test.** `testbed/known/testdata/userns-hides-given-directory.sh`.

**Why no rule on owners can close it.** Inside the namespace, `stat` and ACLs give every unmapped user the same number, and a process cannot leave the namespace to look. So a rule must treat the case's directory and root's `/local/scratch` alike, and only refusing both is safe.
Even that would leave a directory of the user's own below another user's of mode 755, which looks like one below `/home`.
