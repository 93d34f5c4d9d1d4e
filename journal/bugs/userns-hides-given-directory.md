# In a user namespace, `--tmp-dir` may be a directory that root has given to another user
Case: `userns-hides-given-directory`. Group: `strangers`. Status: refused.

**Found by** the developer (a model) who fixed [`userns-hides-directory-owner`](userns-hides-directory-owner.md), of which it is the rest.

**Cause.** The kernel shows that user and root alike there. The `stat` of `/var/tmp` or a centre's `/local/scratch` is the same as that of the case's directory. The user must name the other's directory for this to happen.

**Why no rule on owners can close it.** Inside the namespace, `stat` and ACLs give every unmapped user the same number, and a process cannot leave the namespace to look. So a rule must treat the case's directory and root's `/local/scratch` alike, and only refusing both is safe.
Even that would leave a directory of the user's own below another user's of mode 755, which looks like one below `/home`.

**Refusal.** Where a launch or a node chooses its directory, no name on the way may have a hidden owner, but for `/tmp`, `/var/tmp`, `/dev/shm` and their parents. That closes both cases.

| option | result |
|---|---|
| refuse only hidden owners of directories that others can write to | leaves the directory below another user's; not built here |
| refuse a hidden owner in every check | a launch's own ranks are in such a namespace, and check the launch's directory again, so `--in-place` with a centre's `--tmp-dir` would break; read from the code, and not built |
| **refuse it only where a directory is chosen** (`owned.Guarded`) | chosen; later checks (`owned.Private`, `owned.SeemsGuarded`) are as they were |

Two slips showed in the first runs. The list lacked `/`, so all was refused. And the new check came after the old one's "does not exist", so a refused `--dir` was made first.

**Cost.** A centre's `/local/scratch` and the user's home are refused inside a container.

**Not covered.** A namespace that maps the user to 65534 shows everybody's files as the user's own. That was not tried.

**Test.** `TestAUserNamespaceRefusesADirectoryWhoseOwnerItHides`. It failed without the refusal, and passed 20 of 20 with it.
